# A retried import reported that it had changed nothing

- **Found by** an independent test (model-run), which saw inexact counts in 61 of 798 replies under retries and did not [classify](bug-tc3-client-finds.md) them.
- **How it showed.** In a test, an import added 5 RRsets and removed 1. Its copy, which is all that a client sees after a lost reply, had other counts.
- **Cause.** The copy compared its file with the live zone, which already was the original's result. The second comparison, with the rollback point, ran only if a write came between the first one and the import's version.
- **Fix.** A copy always compares with the rollback point. The importer recognizes it because the zone's generation is not the one that it loaded.
- **Test.** `ConcurrentImportTest.reportsTheOriginalCountsForACopy` failed without the fix. A second independent test (model-run) showed it with a lost reply, and its script now holds. The original load was not repeated, so other causes among those 61 are not excluded.
- **Cost.** A copy reads the zone twice. Once the point is used or evicted, its counts still describe the current zone.
