# Why stages are beyond twice their limit

The figures are in docs/roofline.md. One change takes 7 times its limit at 100 changes/s and 11 times at 920. A cause is
measured only where this entry gives a number for it.

| Stage | Ratio at 920/s | Explanation |
| --- | --- | --- |
| Edge log | 20 | Kafka alone needs 2.4 to 2.7 ms to reach three consumers, and 5.1 to 6.2 ms with its flushes ([edge-log.md](edge-log.md)). With one request in flight, a batch also waits for the previous one, so the stage doubles from 100 to 920 changes/s. The 2.5 ms or more between the bare producer and the product is not explained; the product has two producers, and the disk also takes PostgreSQL's flushes |
| Commit | 3.4 | A one-row insert takes 1.15 ms, so the stage is within twice of what PostgreSQL can do. A change writes several tables |
| Lock and read; snapshot | 7; 11 | Each is one round trip of 0.1 ms. We take the rest for statement execution; it was not profiled |
| Change log | 16 | Kafka's replication, as above. Hints take it off the path to the edge |
| Not timed | about 15 | Includes the hint's `NOTIFY`, the roots' fetch and up to 0.5 ms of polling. It needs its own histograms |

The edge log is the largest gap. Even without its flush the median was 10.3 ms, so the goal of 8 ms needs a second gain too.

Uploads and rewriting sweeps are within 1.3 times of the rate at which one thread appends their bytes to this disk. We did not
test whether several writers get more. An unchanged sweep takes 3.3 times its CPU limit: it has eight scan threads and used
10 of 32 cores.

## A wrong guess

We took a machine that runs nothing else for a quiet one. In one series its CPUs waited 1,090 s for the host during a run of
195 s, and the same configuration gave medians from 14 to 43 ms. Every stage grew, not only those that flush. `bench` now prints
`steal_cores`.
