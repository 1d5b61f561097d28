# A relay that cannot collapse

## Problem

At full size, two of 297 relays fell minutes behind at 920 changes/s and stayed there. `bench relay` reproduces that on one machine: a root without an origin, and one relay with 2M zones
whose table files are dropped from the page cache ten times a second. It shares one core with two busy loops, and gets queries.

```sh
sablewire bench relay --dir D --cpus 31 --competitors 2 --evict --query-rate 2000 --timed-rate 5
```

The times below run from the append until the relay reports the frame as applied, which it does every 20 ms. Queries cannot time it here, because they exceed what a third of a core can answer.
Each is one run of 30 s at a load average of 50 to 65.

| Version | Cold store, 2,000 queries/s: p50 / p99, ms | Replication and compaction, µs per edit | Warm store, 30,000 queries/s: p50 / p99, ms |
| --- | --- | --- | --- |
| `00a62f17` | 11,542 / 22,780, and rising | 98 + 38 | 1,773 / 3,579 |
| Verdicts, and no priority batches | 18 / 51 | 38 + 3 | 196 / 897 |
| **Also replication first from a lag of 100 ms, not 2 s** | 20 / 72 | 38 + 0 | 36 / 195 |

The first two changes were measured only together. Three things gave a lagging node more work: each edit waited for a read from disk, priority batches read that state a second time, and
at a lag of 2 s compaction left `SCHED_IDLE` and took a tenth of the CPU time.

## Verdicts

A root guards a commit, hands its frames and their verdicts to the children, and then writes it. A verdict has two bits for each batch, without trailing zeros, and a checksum that binds it to the frame
and the position: usually 4 bytes. [edge-throughput.md](edge-throughput.md) had rejected this because it delays the relays. The delay is the root's guard.

| Option | Verdict |
| --- | --- |
| **Beside the unchanged frame, and optional** | Chosen. Frames keep their checksums, by which nodes compare logs, and releases can mix |
| Roots send finished RocksDB write batches | Not built. At 60,000 edits/s decoding is 1.7 of a relay's 21 µs, and the query cache needs the keys anyway |
| **Relays check the rejections themselves** | Added later; see below. It does not notice a root that wrongly accepts |

The relay keeps the guard, for three cases:

- **A root that replays after a crash** may find a domain ahead of its cursor, and then cannot know the outcome. That frame has no verdict.
- **After a failed commit**, readers have seen some of its domains. A verdict would write their older batches again, so verdicts are ignored up to that position. After a restart that is harmless, because the barrier hides it.
- **An older parent** sends none.

`GuardShortcutTest` simulates a chain of three replicas with all three. A relay still reads its store for the fragments of a batch above 512 KiB, which it has just written, and for an image's pointer when that changes.

**The cost is independence.** A root whose state of a domain is wrong, with valid checksums, now misleads its subtree about that domain. Digests find that, and then discard all those replicas and not only the root's.
Letting a majority of roots overrule the relays was written and dropped: a root that bootstraps from a damaged one would then overrule every site.

**Rejections are now checked.** A root with a wrong state rejects every batch that builders compute from an intact root. A relay reads the domain's state for each rejected batch, applies it if its own guard accepts it,
and forwards the root's verdict unchanged, so one relay's wrong state misleads no other. `GuardShortcutTest` now allows a relay one read for each rejection, where it allowed none.
**A wrong acceptance remains** (`EdgeStoreTest`): it happens when a builder reads the wrong state. To notice it, a relay needs either the state read for every batch, which is the collapse above, or the verdicts of two roots, and so a second path from each.

With the overload rule of [dns-overload.md](dns-overload.md), queries can time the cold case too: 105 / 244 ms. With a warm store and 500 queries/s, a third of a core never collapsed: 4 / 15 ms
before, and 6 / 58 after, in one run each.

## CPU time for an edit

The targets at 920/s are 50 µs, and 20 as a goal. **Both are missed.** Two cores, `--evict --warmup 150`, without TLS; µs per edit. The first three ran side by side at a load average of 93, and the last at 40.

| Version | Frames/s | Replication | Receiving | Reports, timers, polls and flushes | Sum | Compiler, besides |
| --- | --- | --- | --- | --- | --- | --- |
| `00a62f17` | 300 | 106 | 31 | 17 | 154 | 10 |
| Verdicts | 300 | 52 | 30 | 17 | 99 | 30 |
| The same, as a child beyond 15 ms gets them | 190 | 46 | 22 | 18 | 86 | 12 |
| Also pooled Zstandard contexts, and frames cached without a search | 190 | 45 | 23 | 16 | 84 | 23 |

Creating a Zstandard context was 8% of the replication thread's samples, but the last row shows no gain beyond the noise.

**What stands in the way is running with cold caches.** The same code takes 11 µs in the replication thread and 0.8 for receiving at 60,000 edits/s. In the profile at 920/s, the search in the memtable
is a fifth of the replication thread, wake-ups are a seventh of the relay without its compiler, and the rest is flat. Longer intervals between messages would meet the target and add their length to every
edit, to save a twentieth of a core. Applying on the event loop would save one of the two wake-ups, but a write stall would then stop the forwarding. Neither was built.

## Higher rates

Two cores, `--cache-megabytes 512`, side by side at a load average of 40.

| Version | Edits/s | p50 / p99, ms | Cores | µs per edit |
| --- | --- | --- | --- | --- |
| `00a62f17` | 60,000 | 2,622 / 4,512 | 1.79 | 30 |
| Verdicts | 60,000 | 8 / 66 | 1.31 | 22 |
| Verdicts, `--evict` | 10,000 | 4 / 27 | 0.64 | 64, half of it compaction |

At a load average of 100 the new version took 627 / 1,549 ms at 60,000/s, so a slow machine has no reserve there. Memtable inserts and compaction are three quarters of its time, and compaction will be larger at 30M zones.
The roots' apply path is unchanged: alone it took 329,000 edits/s, twice the origin's goal.
