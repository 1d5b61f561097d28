# Review of verdicts and shared checkpoints

An independent review of [relay-verdicts.md](relay-verdicts.md), [stalled-parent.md](stalled-parent.md), [stale-sites.md](stale-sites.md) and [shared-checkpoints.md](shared-checkpoints.md).

## Fixed

Each has a case in `CheckpointTransferTest` that failed before.

| Fault | Effect | Fix |
| --- | --- | --- |
| A source's table is truncated, and the receiver's replica shares that table with the last download | The receiver truncated the hard link, and **its own replica no longer opened** | A file that is too long is deleted |
| A resumed download checks its chunks for over 30 s, on the thread that also renewed the checkpoint | The source deleted the checkpoint, and each attempt would repeat that | Renewals have their own thread. The test blocks the download thread; no large store was used |
| The source's hashing stops, as on a hung disk | The replication thread waited forever | Replies count hashed chunks, and the receiver leaves after 15 s without one |
| The source discards its replica and serves again | Joining nodes got the discarded replica's checkpoint for up to 5 minutes | Only a checkpoint of the open replica is shared |
| The copy for slower peers fails, as on a full disk | Its links pinned every table until a restart, and the installation failed | It is deleted, and the installation continues |

The first test of the truncation passed without the fix. Both nodes compact the first checkpoint's tables, so the replica shared nothing with the download. The existing test of a damaged source
had the same setup. Both now download until a table is reused, and one more tests the links without RocksDB.

## Open: a root with a wrong state

Relays now [check each rejection](relay-verdicts.md#verdicts), but `EdgeStoreTest.rejectsABatchThatARootWithAWrongStateAccepts` is a `@KnownBug`. Before verdicts, such a root damaged only itself.

| Option | Why it was not built |
| --- | --- |
| A relay's digest does not count against a majority of roots | A root that has copied a damaged one would overrule every site |
| Roots compare a running hash of their verdicts, and one that is outvoted drops its children | The best candidate: it acts at the first wrong verdict instead of hours later. It needs three roots and a rule for replayed frames |

## Promises

- **The early delivery of small batches to a lagging node is gone**, although the docs had promised it. An edit now waits behind all earlier frames on a slow site. Images have removed the sweeps that it overtook;
  beside four importers on 10 Mbit/s the p99 rose from 649 to 742 ms ([priority-batches.md](priority-batches.md)). A slow child still delays no other.
- **The docs state the wrong verdicts as a limit.** That weakens the promise that the node which differs is the one that stops. It is now a known issue.
- The limit that a lagging relay may reorder the changes of two domains was outdated. Only a failed write does that now.

## Checked without a find

| Case | Method | Result |
| --- | --- | --- |
| A root's disk refuses writes | Two roots and three relays as processes, with a file size limit on one root | Its subtree moved within 2 s and stayed current. Only that root failed `/ready`, after 30 s. All keys were equal after its recovery |
| Frames cached by `9b5ac332` | The code and its test | They are read under the old key, without a verdict |
| The rolling upgrade from `9b5ac332` | `scripts/test-upgrade.sh` with `--small`: three roots and three relays, one run | All six served all 4,279 saved writes, and `verify` found no difference. The longest write during the edge step took 119 ms |
| Verdicts on a replica that is ahead of its cursor | The code and `GuardShortcutTest` | The replay converges, and the barrier hides it |
| A log restart | The code only | Backup reads and majority positions are bound to the log id |
| Overlapping, late and diverging sources | The new `FrameInboxTest` | No gap and no duplicate |
| A source that dies or restarts | The code only | The download ends after 10 s without a chunk, and starts again from nothing |

Checkpoint downloads ignore the disk reserve of images, as they did before. A partial download stays on disk if the node then catches up from frames, until its next start.
A node cannot tell a source's release, so during an upgrade it may retry one of the other release until that is upgraded.

## Changed tests

| Test | Finding |
| --- | --- |
| `PriorityLogTest`, the old `FrameInboxTest`, one case of `EdgeStoreTest` | They tested only priority batches |
| `GuardShortcutTest` | Stricter: three nodes, and no domain may move back |
| `DigestCheckerTest`, `QueryCacheTest`, `ImageFixture` | The same assertions, on the state after a failed commit |
| `StarvationMonitorTest` | Its wait follows from the new hold of 5 s. It does not test that hold or the threshold of 100 ms |
| `CheckpointTransferTest` | As strict. It bounds bytes where it had compared offsets, and the receiver now checks file names, because requests have none |
| `ParentSelectorTest`, `ReceiveProgressTest` | As strict, without the upload counts |
