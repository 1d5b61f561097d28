# Review of forwarded writes, account windows and an import's pacing

## Finds

All three slow the recovery from a failover between sites. None loses a write. Each test failed without its fix.

| Find | Evidence | Fix |
| --- | --- | --- |
| Eight transactions of [256 names](fairness.md) save at most 2,048 writes per transaction time: 13,600/s at 150 ms, and 10,200/s at 200 ms. The operator's writes and those of many accounts were limited too | `FairnessTest`: at 10,000/s and 150 ms, 14,520 of a stall's 20,000 writes were still queued after 1.5 s. Now none is | A batch may take an eighth of the queued writes, from 256 to 2,048. A flood's excess waits in its account's window, and so does not enlarge batches |
| An account's window follows the lowest latency of the last 10 to 20 s. After a failover from 25 ms to 150 ms it shrank to 1,024 | `AccountWindowsTest`: 7,000/s of a capacity of 30,000. Now over 29,000, from 3 s after the stall | 500 ms without a saved write reset that latency |
| The [overtake check](overtaken-writes.md) discarded a read of over 4,096 changes of other nodes, and refused all forwarded writes of its batch. Their senders then saved them, which adds such changes, and each transaction repeated the read | `OvertakeDetectorTest`. The feedback was not reproduced on a cluster | The complete transactions of a truncated read are indexed, and only older watermarks are refused. The next transaction continues the read |

`bench fault --victims database --rate 6k`, on three sites 20 ms apart on one busy machine, had a p99 after the kill of 8.6 s before the fixes and 5.5 s with them, and verified both times.
**That is no measured gain:** each is one run, and their load averages were 107 and 63. The effect on `bench fairness` was not measured.

## Read, without a find

| Question | Answer |
| --- | --- |
| Can the overtake check refuse or duplicate a write? | The sender executes a refused write itself, with the same key, and the owner looks the key up before the check |
| Nodes of different releases | Their paths differ, so each executes its own writes |
| Slots of a window | Every outcome of the delegate, and its exception, ends the slot. A slot also expires after 500 ms. Writes of one zone leave the queue in order, and the wait counts toward the deadline |
| An import's switch | The change only isolates the build earlier. An isolated build does not take that branch |
| Can a load starve? | It keeps its rate, and pauses take at most 5 s and a fifth of the time |
| `wal_init_zero = off` | PostgreSQL's manual says that it only skips the advance allocation. Commits are flushed as before. A full disk can now fail a write within a segment, so a server may crash before its agent hands over; no commit is acknowledged then |
| A truncated image | It is unlinked first, and truncated only without another descriptor, mapping or hard link. Checkpoints link only table files |

## Left open

`AccountWindowsTest` has an expected failure for each.

- If every account's writes are slow throughout a flood, the lowest recent latency rises, and the window with it, up to a second's writes.
- A latency that rises without a stall leaves the window at 1,024 for up to 20 s.
- A write that waits in a window is checked for its deadline and its client only once it leaves. If nothing finishes, 2,048 leave in a second, so a large queue may be answered after the 15 s timeout.
