# A Cloudflare write hit another record

- **Found by** an independent test (model-run). Beside a batch that swapped two records, a DELETE removed the wrong one in 35 of 80 rounds.
- **Cause.** Ids were resolved before the domain lock. Under the lock, the write only checked that some record had that name, type and data.
- **Fix.** The round trip that takes the lock also reads the rows of the ids, and the working set applies earlier requests of the group commit to them. `RecordEdits` resolves each id again and recomputes an operation whose record has changed. The earlier read only tells which names to read, so only a concurrent rename needs a retry.
- **Test.** In `CloudflareRecordsTest`, seen failing without the fix: `deletesTheRecordWithTheIdAfterASwap` and `savesAllConcurrentPatchesOfOneRecord`.
- **Rejected, not built.** Comparing the whole record under the lock and retrying. With 5 attempts, 50 concurrent patches of one record already failed in the old code; more conflicts would fail more.
- **Cost.** One more statement, in the same round trip, for a transaction with a write by id. Five renames during one request still give 429.
- **Reproducer.** Those of connectors-1 to 5 hold, in copies that first wait until each API node accepts the new token. Unchanged, they failed in their set-up: a new node answered 503 until it had read the revocations.
