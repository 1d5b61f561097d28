# Recovery times of brokers

[Fault runs](checker-runs.md) at 10,000 changes/s on separate machines took 3.1 s for a killed broker (limit 3), and 20 s for all brokers (limit 30). Neither exceeded its limit in the
[staging of slow disks](bug-K28-slow-broker-disks.md), at 1,000 changes/s on a shared machine, which was too busy for the original rate. Nothing was changed, and no deterministic test is possible.

| Killed, one run each | Slowest edit, s | Load average |
| --- | --- | --- |
| The edge log's leader | 1.5 | 126 |
| That leader and the active controller | 2.9 | 117 |
| The leader of all topics and the active controller | 2.3 | 101 |

The controller's death adds its fetch timeout of 0.8 s and an election to the session of 1 s, which the new controller begins anew. That leaves little room below 3 s.

| All brokers, seconds from their start | Ready | First edit served | Last edit above 1 s | Load average |
| --- | --- | --- | --- | --- |
| First run | 20.2 | 24.1 | 29.1 | 97 |
| Second run | 17.6 | 17.5 | 17.9 | 73 |

In the first, two controllers had a quorum after 14 s. Only then [may the third start](bug-K2-old-controller-disk.md), and the partitions, which [wait for every replica](bug-K1-recovery-election.md), got leaders 9 s later.
So two starts of Kafka run one after the other, which is the cost of those two fixes.
