# A partly written commit exposed later keys

- **Found by** a review.
- **Cause.** A large commit is written in groups. If one failed, as on a full disk, the retry guarded against the snapshot from before. With fewer frames it wrote a domain's earlier
  version over the keys of a later one, and could then move a name backward.
- **Fix.** A failed write publishes a new snapshot. The written domains are then ahead of the cursor, as after priority batches, and the guard skips them.
- **Test.** `EdgeStoreTest.keepsDomainsExactWhenFewerFramesFollowAPartlyWrittenCommit`, seen failing.
