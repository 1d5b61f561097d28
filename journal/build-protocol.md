# Build protocol: where it departs from the starting design

These choices were made by reasoning before the first run, unless a figure is given.

| Question | Starting design | Chosen | Why |
| --- | --- | --- | --- |
| Source of the scope | Queued events, plus `changes` for the unconsumed ones | Always `changes` | Any Kafka client can produce an event, so a wrong one could narrow a build. The rows arrive in the round trip that reads the version. The queue then keeps at most 64 names of a zone, for read-ahead |
| Edge-log partitions | "Very few" | One | A position is one number, which simplifies barriers, digests and checkpoints. Each flushed partition adds fsyncs |
| Sweep variant | Re-read the differing names, or commit the diff directly | Direct | Point reads were measured at 70,000 a second on a connection, and a domain's batches are serial: 60M names would take 14 minutes. The direct variant needs only the list of names changed since the scan |
| A range scanned before a new trigger | Discard it | Use it for the current pass, and repeat it in the next | Discarding lets a trigger every few milliseconds stop the cursor for good |
| Too many changed names | Sweep those names | A backlog with a cursor into `changes` | No scan threads are involved. The cursor includes an index inside one change, because 10,000 names of 256 KiB do not fit a batch. The first idea, a full build in that case, would have reported the edit as served too early |
| Build history | Not specified | In the batch | A table written after the batch would lag `in_sync` and lose entries in a crash |
| Zone ids | Never reused | Creation time, sequence and partition | A sequence alone repeats after a restore, and the new zone's keys would overwrite those of another domain |
| The SOA in zone metadata | Apex only | Also in metadata | A negative answer does not read the apex, which may be large |

An event whose version the primary lacks is finished after one build and counted. Holding it would let one bad event
pin a partition, and the outbox publishes the change again if it commits later.

**A test timeout that was a product bug.** The test of a paused and replaced builder timed out once on a
loaded machine, waiting for a rejection. The builder's log showed that it lost its partitions 0.3 s after it
resumed. The queue reported every batch that it no longer tracked as accepted, so such a rejection was counted
as an acceptance and not logged. No stale key was written. The queue now remembers the batches that a
successor confirmed, and the test is unchanged.
