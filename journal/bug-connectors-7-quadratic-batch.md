# A Cloudflare batch on one RRset never committed

- **Found by** an independent test (model-run). Batches of 3,500 patches got 503, and another account's write waited 45 s.
- **Cause.** Each record decoded, sorted and encoded the whole RRset twice, under the lock. Running slow writes alone was not enough: 2 of 4 batches still timed out.
- **Fix.** `RRsetDraft` decodes and encodes each RRset once. Each operation also counts 1 KiB toward the request's cost, so the largest batches run alone. In the reproducer, 4 of 4 batches commit and the other account's slowest write takes under 0.1 s.
- **Test.** In `CloudflareRecordsTest`, seen failing without the fix: `encodesAnRRsetOnceForTheLargestBatch` (7,000 encodings instead of 1). A first version only required a 200, which an idle machine gave without the fix.
