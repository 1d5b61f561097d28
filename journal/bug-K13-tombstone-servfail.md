# SERVFAIL after a large deletion (open)

- **Found by** a review, and shown by an independent test (model-run). After 250,000 descendants of a name were deleted, it got SERVFAIL for 0.94 s.
- **Cause.** A query may skip 200,000 tombstones; see [dns-tombstones.md](dns-tombstones.md).
- **Fix.** None was attempted. Waiting for the scan would block the DNS thread for all zones. A fix needs the writer to track runs of deletions before any query.
- **Test.** `TombstoneRunsTest.answersTheFirstQueryAfterADeletionBeyondTheSeekLimit`, an expected failure.
