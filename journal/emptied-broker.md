# A broker that returns empty after all have crashed

## Problem

The manual said to empty a broker that cannot start after a power loss. The first test of that passed, but took 349 s instead of about 50.
Its logs were not kept, and that delay remains unexplained. We repeated the sequence with Kafka's own log, which showed an `UNCLEAN partition change`, and read Kafka 4.4's `PartitionChangeBuilder`:

1. The new controller fences the three old processes one at a time. The last one becomes each partition's *last known leader*.
2. A broker that registers after an unclean shutdown leaves the set of eligible replicas.
3. When that set is empty, Kafka elects the last known leader, whatever `unclean.leader.election.enable` says and whatever its disk holds.

So for one of the three brokers, the documented procedure made the other two truncate the logs to nothing. `EmptiedBrokerTest` asks Kafka which
broker that is. Without the fix, its edge node reported a different log and never served another edit. A wrong guess: the first test removed the
edge log's leader, but which broker led before the crash does not matter.

## Options

| Option | Verdict |
| --- | --- |
| Elect a survivor whenever two brokers are back | It would need no operator, but a lost race or a wrong comparison would discard records that the third broker still has. Not built |
| The empty broker refuses to start | Safe, but leaves no way forward. Not built |
| Before it registers, the empty broker elects the survivor with the larger log (7fd1f4a) | Wrong, as a review found: after retention or compaction, a replica that is behind can be the larger one |
| **The same, by last leader epoch and end offset** | Chosen. In its first test run the survivors' edge logs ended at 20 and 21 |

Kafka's admin client cannot ask a follower for its end, so `LogEndReader` sends `ListOffsets` with the protocol's debugging replica id, through
classes that Kafka does not promise to keep. The broker's version is ours, and the test covers an upgrade of it.

The first version recognized an empty broker by its lack of partitions. A new cluster that restarts before it has topics would then have waited for itself,
so the launcher writes a marker when it formats a directory without `--bootstrap`.

On separate machines, with 7fd1f4a and each broker emptied in turn, the cluster recovered 15 to 19 s after the restart.

## Not solved

- The epoch is that of the record with the highest timestamp. If a new leader's clock is behind, a former leader with a longer, diverged tail can win.
- A last known leader that returns with an *old* disk is not detected.
