# Cloudflare writes ignored members

- **Found by** an independent test (model-run). A changed `content` or `priority` beside `data` got 200 without effect, and `data.value: null` deleted all parameters of an HTTPS record.
- **Cause.** `data` won without a comparison, and a patch filled it from the old record.
- **Fix.** A patch merges only the members that it names. An overridden `content` or `priority` must agree with the result or be unchanged, or the write gets 400. Also fixed: the top-level `priority` of HTTPS records, a lone `data.name` of SRV records, unpaired surrogates, and unchanged strings that are not UTF-8.
- **Test.** In `CloudflareRecordsTest`, seen failing without the fix: `storesOrRefusesEachMember` (13 of 19 cases).
- **Rejected, not built.** Letting the changed member win: a repeated PUT would find the other member changed, and undo itself.
- **Cost.** A PUT with new `data` and the old `content` succeeds once, and its repetition gets 400.
