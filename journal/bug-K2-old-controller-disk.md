# A controller voted with an old disk

- **Found by** an independent test (model-run). One broker was cut off, the other two were killed, and one of those restarted with an old disk.
  The pair's stale metadata made the lagging broker the leader. The edge log lost its tail, and edge nodes applied nothing more while writes got 200.
- **Cause.** Raft assumes that a voter remembers what it acknowledged, and nothing on a disk shows that it is an old copy.
- **Test.** `BrokerRecoveryTest.keepsTheLogsWhenAnOldDiskStartsBesideOnlyALaggingController` and `ControllerRankTest`. The reproducer holds.

## Fix

`ControllerBarrier` runs before Kafka. A controller starts if

1. both peers hold a metadata record that was appended after this start, or
2. a peer waits in its own barrier with a lower rank: voter or not, last epoch, end offset, node id.

By rule 2 the controller that stays behind is never the only one with a committed record, since the one that passed it has the record too. So any two
that run have every record, without asking a running one for its log. The last starts by rule 1, when its vote can no longer do harm.
With correct metadata, Kafka itself removes the broker with the old disk from the in-sync replicas.

The barrier also refuses a replaced machine (K41), which Kafka's automatic joining would let take its successor's vote.

## Rejected

| Option | Why not |
| --- | --- |
| Filter votes in a Kafka `Authorizer` | It sees only incoming requests, so the old disk could still win as a candidate |
| Patch the Raft client to need three votes after a restart | Deep in internals, and a candidate cannot tell which voters have restarted |
| Remove a dead voter, so that the other two need no comparison | Its return is committed by a majority of the new set, which the lagging voter may miss |
| Trust a clean shutdown | An old copy can be of a cleanly stopped node |

## Cost

- While one controller is down, another that restarts stays down too, and nothing is saved. Before, it rejoined. That state cannot be told from
  this bug's. The operator starts or replaces the third, or creates `disk-is-current`.
- After a restart of all three, the last one starts Kafka only when the other two have a quorum. A single restart waits for one more metadata record, up to 0.5 s.
- An emptied controller whose quorum stops before it has joined exits after 60 s, because a restarted voter needs it in the barrier.
- Two tests started two of three controllers. `BrokerRecoveryTest` now confirms their disks, and `MachineReplacementTest` no longer waits for them before the replacement.
