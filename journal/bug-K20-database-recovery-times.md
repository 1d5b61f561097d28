# Faults of the primary exceeded their recovery limits

Found in fault runs on separate machines (model-run). I staged each again in a test network on one machine of 32 cores, with TLS, two API nodes, two builders, three brokers and one root, under
`bench throughput --zones 5k --request-timeout 1500 --timed-rate 100`. **Other work kept the load average between 40 and 170**, so the times until a change is served show little about an idle machine.

| Fault | Changes/s | Load average in the run | Until the shard could commit, s | Slowest timed change of each fault, s | Limit, s |
| --- | --- | --- | --- | --- | --- |
| Power loss | 6,000 | 77 to 108 | 1.8, 1.6, 1.6 | 4.9, 2.6, 2.3 | 3 |
| Power loss, with [the acknowledged promotion](bug-etcd-rollback-timeline-ids.md) | 6,000 | 81 to 112 | 2.3, 1.8, 2.2 between two saved edits | 4.9, 2.2, 2.5 | 3 |
| Pause of 8 s | 10,000 | 61 to 79 | 1.9 (first) | 7.0 and 429 later, 3.6 | 5 |
| Cut off from the API nodes, before the fix | 6,000 | 43 to 100 | 2.9, 2.8, 3.0 | 5.4, 4.8, 8.0 | 5 |
| The same, after the fix | 6,000 | 73 to 100 | 2.2, 2.2, 2.1 | 3.7, 3.3, 2.9 | 5 |
| Two disks full for 8 s, 0.8 s apart | 6,000 | 92 to 169 | 10.9 from the second | Writes were refused, also before the fault | 5 |

**Cut off from the API nodes: fixed.** This miss repeated. A node waited up to 0.4 s for its next probe, 1 s for the reply, and 1 s for a new connection, which alone tells a lost primary from a slow one. The backlog
then took about as long again. A primary's reply now has 0.4 s, so API nodes reported the loss after 1.6 to 1.8 s instead of 2.1 to 2.3 s. The lower load of that run may explain part of the last column's change.
The condition for a failover is the same: a connection attempt without an answer for 1 s. The cost is a new probe connection whenever a primary takes over 0.4 s to reply. Tests assert no speed, so this has none.

**Power loss and pause: not fixed.** Detection took 1.4 s and the election 0.1 to 0.2 s in the logs that I read, and I found no idle wait after them. Only the first fault of each run missed its limit, in the backlog: clients repeat their writes after 1.5 s.
Code that has not run before is a likely reason, which I did not test. Twice the voter needed 0.2 and 0.4 s to connect, probably for the [flush of its replayed WAL](bug-K8-stream-spreads-damage.md) on the shared disk.
The 429 replies began 7 s after the pause, about when the old primary started its copy. The three that were kept came from the limit on parsing, not from [the detector that was fixed](bug-K20-failover-sheds-load.md).

**Two full disks: no fix within the rules.** Each primary had a `PANIC` in its next WAL segment, the first 20 ms after the fault, which is before any probe could react. A commit needs two nodes with free space, so nothing can be saved
while both are full. Both are then donors, and one must copy the third node: 2.4 s here after the space had returned, and longer with more data. Trusting a crashed primary's pages would avoid the copy, and break rule 7.

**Cost of the shorter probe,** from an independent test (model-run): after 0.8 s of packet loss, an API node reported the primary as unreachable in 9 of 10 trials, and before in none. No failover followed, and writes stopped for 0.9 s in both.
