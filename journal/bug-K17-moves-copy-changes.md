# Moves slow down with the retained changes (open)

Found by the checker: moves of 128 partitions took 20 s at first and up to 140 s after 41 minutes at 500 writes a second. No write fails or waits longer for it.

A move must carry the idempotency keys, history tokens and status of the whole `--change-retention`, and each is a row of `changes`. Three ways around that were considered, and none was built:

| Option | Why not |
| --- | --- |
| Leave out applied changes without a key | Their status would be gone, and so would the proof of an edge's version. The command line and the checker send keys |
| Switch first, and copy the changes afterward | Until then a repeated request would be applied twice, or each write would have to ask the source |
| Larger or parallel steps | Changes only the factor |

`PartitionMoverTest.needsNoFurtherStepsForRetainedChanges` is expected to fail. By reading only: moved changes get new transaction ids, and so expire up to one retention period after the move.
