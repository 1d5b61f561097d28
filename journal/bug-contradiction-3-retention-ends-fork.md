# Retention ended a flagged fork

- **Found by** a review. One document said that a forked domain keeps its edge data until an operator acts; the simulation exempted every domain with deleted changes. With the exemption narrowed, seed 658 replaced a flagged version 12 by 27.
- **Cause.** A build did not look at the flag. Once the change after the edge's version had expired, the chain had a gap instead of a wrong token, and a gap means a full build. The outbox keeps the changes of a domain in its backlog, but a physical copy of another history has no such entry.
- **Fix.** `ChangeHistory.visitUnbuiltChanges` treats a gap as a fork while the domain is flagged. `accept-history --all` uses the same method.
- **Test.** `SimulationTest`, invariant `NoSilentFork`: 2 of 3,000 schedules fail without the fix. Not staged on a cluster.
- **Left.** A fork whose evidence expired before any build saw it looks the same as a store that is merely behind. Telling them apart needs every token for good, and "a missing row means a full build" is itself a promise.
- **Cost.** If the operator puts the right database back after more than `--change-retention`, the domain needs `accept-history`.
