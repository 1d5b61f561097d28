# SERVFAIL after a large deletion

- **Found by** a review, and shown by an independent test (model-run). After 250,000 descendants of a name were deleted, it got SERVFAIL for 0.94 s.
- **Cause.** A query could skip only 200,000 tombstones, because waiting for the scan would block the DNS thread for all zones; see [dns-tombstones.md](dns-tombstones.md).
- **Fix.** Such a query moves to one of two other threads, which waits for the scan and answers from a new snapshot.
- **Test.** `TombstoneRunsTest.answersTheFirstQueryAfterADeletionBeyondTheSeekLimit`, which was an expected failure, and `DnsResponderTest.answersAQueryWithASlowReadOnAnotherThread`.
- **Rejected.** Turning runs of deletions into range deletes in the writer. It would miss a run that many small batches leave.
- **Cost.** Those queries are late by the scan's duration. Above 16,384 waiting ones, datagrams are dropped as at a full socket buffer.
