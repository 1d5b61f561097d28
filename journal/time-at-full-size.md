# Where the time goes at full size, with images

**Question.** With 30M zones, a 60M-record giant and 300 sites: do images, the shorter edit path and the relays' verdicts hold the headline's p99 and the rewrite's time, what is now the bottleneck of each, and why are the last sites last?
How long do the fill and the join of empty relays take? The [rehearsal](rehearsal-on-30-relays.md) cannot say: its tree had one level, its store fitted the page cache, and it had one shard.
