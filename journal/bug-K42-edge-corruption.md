# Corruption on an edge node

## The guard trusted the builder's position

- **Found by** a review.
- **Cause.** A node accepted a batch without a read if it had not written the domain since the position that the batch named. A position of a lost log, or a state from a
  corrupt root, made some nodes accept a diff that others rejected.
- **Fix.** Batches name no position. A node reads the state unless its own table has the domain.
- **Test.** `GuardShortcutTest.rejectsAWrongParentWhateverReadPositionAnEarlierBuilderClaims`, seen failing. The test that required the shortcut now requires only the table's.

## Damage in memory

- **Cause.** Frames and table blocks had checksums, but memtables, the block cache, the query cache and the domain filter had none. No digest reads the last two, so damage there could stay.
- **Fix.** RocksDB keeps a checksum for each entry of the first two. A cache bucket has a CRC-32C and a filter word a parity bit; reads bypass damaged ones.
  The filter is also limited to the query cache's size, because no memory may grow with the number of zones. `MemoryDamageTest.limitsTheFilterToMaxBytesWhateverItsCapacity` fails without that limit.
- **Test.** `MemoryDamageTest` flips every bit of a bucket and of a word, and was seen failing. For RocksDB, `RocksSettingsTest` checks only that the options are in force.
- **Not kept.** `paranoid_file_checks`: a test then no longer noticed a damaged file, presumably because the check had filled the block cache.

## Two nodes

- **Cause.** A tie had no verdict, and the auditor kept to one root.
- **Fix.** Roots that agree break a tie, and the auditor prefers another root in each pass.
- **Test.** `DigestTieTest`, seen failing at the relay. Its second half was not seen failing, because a busy client changes roots by chance.
- **A second bug**, found by a review: if the only root was the damaged one, its intact relay was quarantined, and could copy the damage. Auditors now report each complete pass to a root, and a lone root
  wins only with a digest from after passes over all partitions that began after the first tie (`TieBreaker`). `DigestTieTest.keepsTheRelayOfALoneRootThatIsDamaged` was seen failing.
- **Cost.** A damaged relay beside a lone root is repaired one audit later, and not at all while every audit skips a step. `sablewire_edge_digest_mismatches_total` rises meanwhile.
- **A third bug**, found by an independent test (model-run): roots that differed got no verdict. With a wrong batch id in a domain's state, which no audit compares, each root accepted other batches for good,
  and edits were `in_sync` while one served the old value. After one audit for each root, one of them now wins, so that the auditor and the outbox have a single copy to repair.
  `DigestTieTest.reconcilesTwoRootsWhoseDomainStatesDiffer` got no quarantine without that.
- **A regression** of that fix (an independent test, model-run): if the damaged root won, the loser replayed a short log, differed again and was quarantined in every round. Each verdict now needs new audits,
  and the roots win in turn. `TieBreakerTest.letsTheOtherRootWinAfterFurtherAuditsIfTheTieReturns` covers that.
- **What remains.** The winner can hold damage that no audit compares, which includes a domain with open work, or that an audit missed because its reads moved to the other root. Two copies do not show which is wrong, and the database has no
  third copy of a state. If the loser had accepted later batches than the winner, it serves the winner's older version until the next build. Nodes that copied a damaged checkpoint before a digest reached it also vote with their source.
- **Rejected.** Restarting the log at a tie. The refill would drop forked domains' only copy because of one flipped bit.

## What no check can reach

A wrong value with valid checksums: one that was damaged between two checksums, by the CPU after the last one, or on purpose. The replica is then equal to that of a healthy node
with another log, so nothing on the node tells them apart. Only a comparison with another copy does, and requiring one for each answer would stop a node that is cut off.
`EdgeStoreTest.refusesAWrongValueWhoseChecksumsAreValid` is the expected failure. Two gaps could be closed and were not: RocksDB's write batch has no checksum, and frames are not signed, so a compromised relay can forge them.

## Cost

`bench apply --zones 500000 --edits 1500000` on two and four cores of a busy machine, six runs each: 11.4 to 14.9 µs of CPU time for an edit at f822414, and 12.3 to 15.5 µs with these changes.
The medians are 12.4 and 14.8. A store whose states do not fit in memory will pay more; that and the cost for queries were not measured.
