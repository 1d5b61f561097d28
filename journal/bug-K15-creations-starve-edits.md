# K15: a sudden load delayed a giant's neighbors beyond 10 s

Known from earlier runs, with the guess that creations, imports and rebuilds need the backlog limit.

Staged on a `--small` cluster whose builder was pinned to one core. A zone of 1M records was rebuilt again and again. For 20 s, one account sent requests on 32 connections
and obeyed `Retry-After`, while another made 4 to 5 edits a second. The figures are the slowest of those edits until `in_sync`, one for each run, at load averages of 44 to 134.

| Load, saved in 20 s | A whole core | An eighth (7 busy loops) | An eighth, after the fix |
| --- | --- | --- | --- |
| None | | 0.7 s | |
| 7,400 to 16,200 creations | 0.3 s | **12.1**, **16.5**, 4.8, 6.7 s | 8.2, 1.6, 7.3, 3.9 s |
| 7,200 to 13,100 rebuilds of 300 zones | 0.5 s | 0.9 s; **11.4 s** directly after 16,173 creations | |
| 360 to 620 imports of 2,000 records | 0.1 s | 0.5 s | |
| 1,000 to 4,400 edits of 200 names | 0.3 s | 3.2 s, with 429 replies | |

- **Cause.** `GroupSelector` gave a free worker to creations whenever 24 ms had passed since their last group. If those groups take longer than that on all workers, no edit starts.
  In the run with 16.5 s, the builder also received its partitions again during the load; why is not known.
- **Fix.** Waiting edits and settings go first after each group of creations.
- **Test.** `GroupSelectorTest.alternatesEditsWithCreationGroupsThatOutlastTheirInterval`, which failed without the fix. The runs vary too much to show the size of the gain.
- **Not built.** A backlog limit for these requests. Rebuilds merge by domain and, like imports, use the bulk pool, and neither delayed edits by itself. The limit's minimum of 10,000 events for an account
  would have refused few of the creations, and the samples that release it are edits, which overtake them.
- **Cost.** Beside a stream of edits, a slow builder starts at most every second group for creations.
- **What remains.** Creation groups can still occupy all workers at once, and they share the CPU with edits. The creations' own delay has no limit.
