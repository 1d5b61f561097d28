# A Cloudflare PATCH without a TTL wrote one

- **Found by** an independent test (model-run). A comment patch undid the TTL of an earlier patch in its batch, and turned a TTL of 1 second into 300.
- **Cause.** Every patch wrote its record's old TTL to the RRset, by way of JSON, where 1 means automatic.
- **Fix.** Only an operation with a TTL writes one (`RRsetDraft`). Replies show the RRset's final TTL. When a patch without a TTL moves a record into an existing RRset, one of two TTLs must change: the RRset keeps its own, because the request did not name its records.
- **Test.** In `CloudflareRecordsTest`, seen failing without the fix: `writesNoTtlInAPatchWithoutOne` and `keepsATtlOfOneSecond`.
