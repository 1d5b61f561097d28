# A Cloudflare PATCH undid a concurrent write

- **Found by** an independent test (model-run). A comment-only PATCH restored the old TTL in up to 36 of 40 rounds. history-1 is the same bug.
- **Cause.** The patch was merged into a copy from before the domain lock.
- **Fix.** See [connectors-1](bug-connectors-1-wrong-record.md).
- **Test.** In `CloudflareRecordsTest`, seen failing without the fix: `keepsConcurrentChangesToMembersThatAPatchOmits`.
