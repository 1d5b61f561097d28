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

## All disks: open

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
append costs another flush. Those timeouts are what keeps the failure of one broker within its limits. A fix needs timeouts that follow the speed of all disks, which brokers do not tell each other; it was not built.
`DegradedBrokerTest.keepsItsConnectionsIfNoBrokerHasAFasterDisk` is the expected failure. It shows only the isolation, because the rest needs a slow file system.
