# Why stages are beyond twice their limit

The figures are in [figures-before-1.0.md](figures-before-1.0.md#roofline). One change takes 3 to 4 times its limit on an Intel machine. On the AMD machines of this entry it took 7 to 12 times; the difference is the machine, not the code. The ratios below are from an earlier run at 12.7 ms. A cause is measured only where this entry gives a number for it.

A trace of the scheduler at 30 changes/s shows the common cause. A change passes about 30 times from one thread to another. Each woken thread starts on an
idle virtual CPU and runs for 0.1 to 0.8 ms, and the profile has no hot spot, so we attribute that to cold caches. The limit counts a hot round trip for each stage.

| Stage | Ratio at 920/s | Explanation |
| --- | --- | --- |
| Edge log | 13 | About 4.4 ms in the trace: nine handoffs in the builder and the brokers, and two flushes in series of 0.5 to 0.9 ms. With one request in flight, a batch also waits for the previous one. [edge-log.md](edge-log.md) has what was tried |
| Commit | 3.7 | 0.75 ms to execute the statements, then the primary's flush and a standby's. A one-row insert takes 1.15 ms |
| Lock and read; snapshot | 9; 13 | One round trip each, in which PostgreSQL runs for 0.5 to 0.8 ms and the Java thread as long. Plans are cached; the largest symbol has 4% |
| Change log | 17 | Kafka's replication. Hints take it off the path to the edge |
| Not timed | 9 | The generator and HTTP; the hint, which passes four threads in about 1 ms; the roots' fetch; up to 0.5 ms of polling. It had no histogram, which hid [the driver's wait](commit-hints.md#the-drivers-wait) |

The edge log is still the largest gap. A [Raft log](edge-log.md#a-raft-log) among the roots would remove most of its threads, but needs a rule for old disks.

Uploads and rewriting sweeps are within 1.3 times of the rate at which one thread appends their bytes to this disk. We did not
test whether several writers get more. An unchanged sweep takes 3.3 times its CPU limit: it has eight scan threads and used
10 of 32 cores.

## The headline

The edge log's single flush, the hint's wait, the vacuum limit and the slower removal together took the p99 from 69 to 98 ms to 57 and 60 ms, on different machines.
The sweep is a closed loop, so part of the gain went to it: 128 s instead of 156 to 164.

## Waiting for a core

On 23 cores, of which a rewrite and 920 changes/s used 17, threads of the JVMs waited 200 to 450 µs for a core at each wake-up and then ran for 130 to 220 µs. PostgreSQL's
processes waited 55 to 90 µs. The same run takes twice as long there as on 32 cores, so latency follows the machine's total load. Each option below was switched for every
second of a rewrite; the figures are its effect on small zones' median, with the standard error.

| Option | 23 cores, 46 s | 32 cores, steal 4.7, 280 s | 32 cores, no steal, 120 s | Decision |
| --- | --- | --- | --- | --- |
| `SCHED_IDLE` for compaction, scans, digests and the JIT compiler | -12 ± 7% | -9 ± 3% | | Split below |
| `SCHED_IDLE` for compaction alone, instead of nice 19 | | | -3 ± 3% | **Kept**: it was the lowest priority already, and is most of that CPU time |
| `SCHED_IDLE` for the others | | | +1 ± 3% | Not kept: sweeps would starve on a busy machine |
| A slice of 0.1 ms for the threads of a change | -9 ± 7% | +4 ± 3% | | Not kept |
| Autogroup nice -10 for the JVMs | -8 ± 7% | | | Not kept: it takes from PostgreSQL |
| `SCHED_RR` for the threads of a change | -19 ± 7%; the giant -3 ± 8% | | | Not kept: needs privileges, and delayed commits |
| DNS threads at nice -5 instead of -15 | | | -2 ± 3% | [Stays](dns-scheduling.md) -15 |
| The old generation's removal is paused | +2 ± 5% (69 s) | -4 ± 3% | | Stays. A whole run without it had a p99 of 113 ms against 115 |

We had expected the disk to decide the tail. Without the removal it wrote 130 MB/s, yet the latency on 23 cores was the same.

A profile at 20,000 changes/s is flat too. PostgreSQL used 6.3 cores, the edge nodes 5.0, of which 2.1 answered the generator's polls, the API 3.0, and the brokers, builders and generator 2 each.

A later trace showed that most of the time in waits over 1 ms was spent behind compaction, although that is `SCHED_IDLE`: each local node is its own autogroup, and the policy counts only within one.
With all nodes in one session, neighbors' median beside a rewrite was 12.0 and 11.9 ms against 12.8 and 11.9. Not kept.

## A wrong guess

We took a machine that runs nothing else for a quiet one. In one series its CPUs waited 1,090 s for the host during a run of
195 s, and the same configuration gave medians from 14 to 43 ms. Every stage grew, not only those that flush. `bench` now prints
`steal_cores`.
