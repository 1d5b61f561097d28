# Cloudflare writes ignored If-Match and a second file

- **Found by** an independent test (model-run). A PUT with a stale `If-Match` overwrote a newer write, and an import skipped its second `file` part. Both got 200.
- **Cause.** Neither was read.
- **Fix.** `If-Match` is checked under the lock, as in the native API. A repeated or unknown part gets 400.
- **Test.** In `CloudflareRecordsTest`, seen failing without the fix: `checksIfMatch` and `ignoresNoPartOfAnImport`.
