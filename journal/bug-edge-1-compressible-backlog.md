# Compressible edits exhausted a root's heap

- **Found by** an independent test (model-run). A root that caught up with 1 MB of log ran out of heap, and again at each start.
- **Cause.** Commits were limited by compressed bytes, and queued priority batches only by their count.
- **Fix.** A commit also ends at 2 MiB of decoded payload, which covers the replay at start. The inbox holds 4 MiB of priority batches.
- **Test.** `EdgeStoreTest.limitsACommitByDecodedBytes`, `FrameInboxTest`.
- **Cost.** Smaller commits for data that compresses more than fourfold; not measured.
