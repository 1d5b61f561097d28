# No test failed when a giant blocked its neighbors

Found by a review (model-run): the system tests ignore `ISOLATION`, because they assert no latency.

`NeighborIsolationTest` counts instead of timing. It checks that a neighbor's edit starts in a group without a giant's import or ranges,
and that a purge, which does share that group, makes one read limited in keys and tombstones and writes two keys. `RetryPolicyTest`
checks that the domains of a group that timed out are built alone. The 10 s itself is still measured only by `sablewire check`.

| Planted bug | Failed |
| --- | --- |
| Bulk work in the edits lane | Both sweep tests |
| A purge's scan without the limit on tombstones | The purge test |
| A group that timed out is retried whole | `RetryPolicyTest` |

The simulation also fails now if `in_sync` trusts a higher version after a fork (`NoInSyncAfterFork`), or if an update leaves out names
whose rows do not change (`NoEarlyInSync`). `SimulationTest.detectsInSyncWithoutProof` plants both. They are planted in its model of the API
node; the API's SQL for them is covered by system tests.
