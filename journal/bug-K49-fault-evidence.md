# K49: gaps in the evidence from faults

Found by a review (model-run) of `f822414`. Another compared each gap with the current tests. **None is closed by a run of the checker.**

| Gap | What covers it | What remains |
| --- | --- | --- |
| No clock steps in the last two large runs | Separate tests found and fixed [three](bug-core-7-kafka-wall-clock.md) [such](bug-writes-8-forwarding-after-clock-step.md) [bugs](bug-review-16-wall-clock-expiry.md): `KafkaClockTest`, `ForwardingTest` and `ClockStepTest` | The checker has no clock fault. The last run with steps was on d9ad9b1. Brokers keep the wall clock |
| No distant sites | The checker's three relay faults make a relay lag on one machine | They limit its CPU time, not its link. The last checker run with a slow link to a site was before the first release |
| No power loss with the patch of index flushes | `KafkaPatchesTest` shows that records are flushed with each append, and indexes at a segment's end. A review damaged the active indexes of killed brokers, and all recovered. The [run on d4e03ba](checker-runs.md) cut the power of all brokers' VMs twice | No test damages an index. No physical machine lost power |
| The automatic choice of a standby | `LoadPolicyTest` and `GroupSelectorTest` check the choice. It selects between two read paths, and the checker has run with each | No checker run has switched between them. `PromisesTest` forces forwarding, but no standby reads |
| The checker omits prerequisites, account tokens, restores and adding a shard | `DnsUpdateTest`, `RevocationRestoreTest`, `BackupCommandsTest`, `DataLossRecoveryTest` and `ReleaseTest` stage them. The `bug-backup-*`, `bug-operator-*` and `bug-connectors-*` files show how many bugs were there | No history of them is checked under random faults |

**A larger gap.** The [results and recovery times](figures-before-1.0.md#runs-of-the-checker) on separate machines are of d4e03ba. The correctness fixes have since changed the failover, the brokers' start and the answers of delayed zones,
and have run on one machine only, because no separate machines were available.

Each gap needs a new fault or workload in the checker, or separate machines, so none was a small change.
