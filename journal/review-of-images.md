# Review of zone images

A model that had not written the code read the builder's and the edge's image paths, and then staged faults on a local cluster:
two roots, one relay, two builders, zones of 21,000 to 400,000 names. The machine was shared, so the times are rough.

## Defects

| Defect | Found by | Correction | Test |
| --- | --- | --- | --- |
| The background scan of a tombstone run let `MissingImageException` escape, so one damaged block halted the node | Reading | It is logged, and the file is fetched again | `ImageStoreTest` |
| An import that lists its names replaces the generation, which ended scans and discarded staged images. With frequent small imports a zone stayed held, unverified or unfolded | Reading | Such scans follow the live generation; only an import without names invalidates them | `ImageTest` |
| A cancelled job's image stayed, and blocked the next job, until half of the nodes had it | Reading | The wait checks every 500 ms whether the image is needed | `StagingFaultTest` |
| Three failed attempts ended a job's heartbeats for good, so after an outage it committed unstaged and its zone was held | Reading | Attempts that read no row count only until the work continues | `StagingFaultTest` |
| A root that had just restarted counted as "1 of 1 nodes", so the job committed before any relay had the image | The previous test, which passed without its correction | Unreachable nodes count against the majority for 10 s | `StagingFaultTest` |
| An image that could not spread blocked its job for two hours | `sablewire check` | A timeout that grows with the size fails the job. A commit without the image would hold the zone instead | `StagingFaultTest` |
| A fork made every scan of a held zone invalid, and no build flagged it | `BuilderTest` | A delayed zone without a step queues a build | `BuilderTest` |

## What held

These ran before the corrections to the builder. In the cases marked *, a client edited a counter throughout, and checked that no node moved back or lacked an `in_sync` edit.

| Case | Result |
| --- | --- |
| The same random wildcards, cuts, DNAMEs, empty non-terminals, labels of bytes 0 and 255 and 25 KB RRsets in a plain zone and in an image, through four imports and edits | 9,000 pairs of answers were equal |
| `explain`, `/keys`, `verify`, `verify --hashes`, digests | Correct or identical |
| 5 and 20,000 rows changed by hand, then a rebuild * | `in_sync` in 0.3 and 0.9 s |
| 20 large zones rebuilt at once | All within 2.7 s |
| A malformed row | `failed` without flapping; edits go on |
| 60,000 pending names *; a fold after 105,000 writes * | Held for about a second; folded |
| A deletion, suspension or change of owner at three times during an import | Served within 50 ms |
| A paused and a killed builder during an import * | The other builder staged it |
| A damaged or truncated file on one node; damaged on all; all files of stopped nodes deleted | SERVFAIL for 0.1 s; for under 1 s; all ready after 8 s |
| An empty relay and an empty root * | Ready in 5 s |
| A restore over an import, an edit, a deletion and a creation | The backup's answers |
| The loss of Kafka and both roots | The relay answered 661 of 662 queries; one got SERVFAIL, as documented for the reopening |
| 128 partitions moved during 52 imports * | Every import was served when `in_sync` |

The migration of open sweeps and the pins were only read. No case ran with standbys or at full size.

## Open, from reading unless marked

- If no root can store an upload, the job commits unstaged, and the zone is held until one can. Only the builder's log names the cause.
- Staged bytes have no cap for an account, and a root keeps each upload for 5 minutes.
- Eight giants that compile at once occupy all of a builder's stagers, so a small held zone waits for one of them.
- Observed: an import cannot replace a zone with a malformed row. Its comparison answers 422 with that row's error.
