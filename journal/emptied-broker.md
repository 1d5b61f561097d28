# A broker that returns empty or old after all have crashed

## Problem

The manual said to empty a broker that cannot start after a power loss. The first test of that passed, but took 349 s instead of about 50.
Its logs were not kept, and that delay remains unexplained. We repeated the sequence with Kafka's own log, which showed an `UNCLEAN partition change`, and read Kafka 4.4's `PartitionChangeBuilder`:

1. The new controller fences the three old processes one at a time. The last one becomes each partition's *last known leader*.
2. A broker that registers after an unclean shutdown leaves the set of eligible replicas.
3. When that set is empty, Kafka elects the last known leader, whatever `unclean.leader.election.enable` says and whatever its disk holds.

So for one of the three brokers, the documented procedure made the other two truncate the logs to nothing. `BrokerRecoveryTest` asks Kafka which
broker that is. Without the fix, its edge node reported a different log and never served another edit. A wrong guess: the first test removed the
edge log's leader, but which broker led before the crash does not matter.

## Options

| Option | Verdict |
| --- | --- |
| Elect a survivor whenever two brokers are back | It would need no operator, but a lost race or a wrong comparison would discard records that the third broker still has. Not built |
| The empty broker refuses to start | Safe, but leaves no way forward. Not built |
| Before it registers, the empty broker elects the survivor with the larger log (7fd1f4a) | Wrong, as a review found: after retention or compaction, a replica that is behind can be the larger one |
| The same, by last leader epoch and end offset (f22a16f) | Replaced. It needed a marker to know that the disk was empty, so it missed an old disk. It took the epoch of the record with the highest timestamp, which depends on clocks |
| **Disable that election; when all replicas are back, the most advanced elects itself** | Chosen. One rule for old, empty and intact disks, without a marker. It also keeps the longest unflushed tail of the change log |

On separate machines, with 7fd1f4a and each broker emptied in turn, the cluster recovered 15 to 19 s after the restart.

## Why Kafka's public interfaces are not enough

A copy of a disk from the broker's current run has the right directory id and broker epoch. Only a comparison with the other replicas shows that it is old.
KIP-966 specifies that comparison as "unclean recovery", but Kafka 4.4 has only the fallback to the last known leader. These options were rejected by reading its source:

| Option | Why not |
| --- | --- |
| A setting that turns the fallback off | `useLastKnownLeaderInBalancedRecovery` has a setter that nothing calls. Without eligible leader replicas, the last in-sync replica is elected just as blindly |
| Every crashed broker delays its registration while it is a last known leader | Only a registered broker describes partitions, so after a crash of all, nobody could tell it |
| `describeLogDirs`, `describeProducers` or JMX instead of `LogEndReader` | They give sizes, sequence numbers or an end offset, but no epoch, so a diverged tail would win |
| Each broker parses its own segments and serves the result on a new port | A second log recovery and a second authenticated protocol, and the fallback would still have to be stopped |
| Elect when two of three replicas are back | The absent one and an old disk could be the two that acknowledged a record |

So two dependencies on the bundled Kafka version remain, and both fail visibly when it changes. `KafkaPatches` makes `canElectLastKnownLeader` return false, and
the broker does not start if that method is missing. `LogEndReader` sends `ListOffsets` and `Fetch` of the versioned wire protocol through classes that the compiler checks.
It finds the last record's epoch by a binary search with `lastFetchedEpoch`, and uses no clock.

**Wrong guess:** 7956d01 took the last epoch that the log knows. A starting broker briefly acts as the leader that the metadata still names, and so opens the
current epoch on its old disk. If that epoch had no records, the old disk could rank first. In one run of the new test on that code, it ranked above one intact replica but not the other.

## Controllers keep their metadata

A controller used to delete its metadata at each start if the other two had a quorum, in case its disk was old. One run of `BrokerRecoveryTest` then had no quorum
for 3 minutes: it started the third controller just as it killed the second. That the third had deleted its vote is an inference from the timing. Had the
second returned empty, one storage fault would have ended the quorum for good.

The deletion ran only when both peers had every committed record. Every majority then includes one of them, so an old voter was as harmless as a lagging one. It was removed.

## Not solved then

Both were later reproduced and fixed: [K1](bug-K1-recovery-election.md), [K2](bug-K2-old-controller-disk.md).

- Kafka's unclean election takes the first *live* replica and has no condition. If the elected broker is fenced between its comparison and its request, the second
  most advanced replica leads. That loses a record only if the third had it and has a storage fault as well.
- The controllers' own log. An old controller that starts while another is down votes, and with a lagging one can drop committed metadata. The election above
  does not trust the in-sync sets, but leader epochs could repeat. Making every restarted controller wait for all three would end the recovery from
  "one machine is lost, and another restarts later". In one staged run, an old and a lagging controller led for 14 s and elected no partition leader. When the third returned,
  both exited with `The leader requested truncation`. After their restart the third led with 1,223 more records, and `verify` passed.
