# One class for each kind of write

**Problem.** A kind of write was spread over `instanceof` and `switch` in nine classes, and a missed one compiled. `RequestExecutor` had 609 lines and `BatchCommitter` 573.

| Option | Verdict |
| --- | --- |
| The request records execute themselves | Routes, forwarding and tests pass requests around as values, and would all see the working set. An import also keeps state between its validation and its apply step |
| **A `WriteOperation` for each record**, chosen by one exhaustive `switch` | Chosen. A request states only what the queue and the quotas ask: its flow, and whether it changes an owner or a generation |

An operation has its read set (`listNames`, `addLocks`, `readHistory`), `computeResult`, which modifies nothing and so also serves dry runs, and `applyEffects`.
A new kind needs a record, an operation and a case. Forwarding and `explain` still name the few kinds that they support.

The committer became the retry policy (`BatchCommitter`), one attempt (`TransactionRunner`), the slices that a thread holds (`Batch`), and `ReadSet`, `CommitConditions`, `BatchResults` and `StalledLockMonitor`.
No behavior was meant to change, and the tests changed only in the names of two methods that moved.
