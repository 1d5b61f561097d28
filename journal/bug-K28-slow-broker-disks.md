# Slow broker disks

Found by [fault runs](slow-brokers.md). Staged again on the default local cluster without standbys, with TLS in the test network, at 1,000 changes/s. A preloaded library delays each flush
of a broker, one at a time, and holds its file writes behind them. Ten timed edits a second are polled on all three roots, which adds up to 0.3 s. Each figure is one run on 32 shared cores.

## One disk: within the limit of 5 s

| Flushes of 450 ms for 15 s | Slowest edit, s | Edits above 1 s | Load average |
| --- | --- | --- | --- |
| A follower | 1.5 | 6 of 140 | 132 |
| The leader of all topics | 2.4 | 16 of 144 | 126 |
| That leader and the active controller | 2.8 | 18 of 147 | 112 |

The follower's rejoining caused no delay above 1.5 s. Before the all-disk faults below, no broker had raised a false alarm.

## All disks

In every run, no edit was served during the 25 s of the fault.

| Flush, ms | Change | Slowest edit, s | Load average | Logs |
| --- | --- | --- | --- | --- |
| 450 | | 27.0 | 183 | Each broker isolates itself twice. A controller is elected only after the fault |
| 450 | Broker and controller timeouts of 4 to 10 s | 30.1 | 109 | |
| 170 | | 25.5 | 62 | The isolations end the quorum, and a controller is elected only after the fault |
| 170 | Election timeout of 2 s | 29.6 | 194 | |
| 170 | The probe is not delayed, so no isolation | 25.8 | 121 | The controller is lost after 9 s anyway |
| 170 | That, and the long timeouts | 25.1 | 101 | Writes are saved within 9 s. The roots' appends time out and are sent again |

**Wrong guess:** that the isolation is the cause. It is one of three. The controllers' timeouts are too short for such flushes, and so is the clients' request timeout of 1.2 s, after which each repeated
append costs another flush. Those timeouts are what keeps the failure of one broker within its limits. A fix needs timeouts that follow the speed of all disks, which brokers do not tell each other.

## Timeouts that follow the median disk

Brokers and nodes ask every broker for its probe's flush time, five times a second. While more than half are slow, ten of Kafka's timeouts are multiplied by the median time over 50 ms, up to 16, and no broker isolates itself.

| Option | Verdict |
| --- | --- |
| Each broker scales by its own disk | Not built. Clients would not know, and one slow disk must keep the short timeouts |
| A slower clock for Kafka | Not built. It is also the clock of the records' timestamps |
| Ask through Kafka's protocol | Not built. It has no such request, and its threads wait for the disk |
| A datagram to the client port, and patched reads of the timeouts | Built. Without replies, nothing changes |

`--small --brokers 3` in the test network, ten edits a second, one run each at load averages of 27 to 57:

| Flush, ms | Disks | Before | Slowest edit until visible, s | Typical, s |
| --- | --- | --- | --- | --- |
| 170, for 30 s | All | None in 20 s, and failed writes | 3.8 | 2 to 3 |
| 450, for 40 s | All | None in 25 s, above | 12.3 | 5 to 8 |
| 450, for 20 s, writes not held | All | | 8.1 | 5 |
| 450, for 14 s | Two | | 12.3 | |

Every write was saved. The last column is the slowest edit of most 2 s intervals. At 450 ms the limit of 5 s is still missed: an append needs two flushes in a row, each behind the controller's. Higher rates and real disks were not run.
**Cost:** while most disks are slow, a broker's or builder's failure is noticed up to 16 times later.
