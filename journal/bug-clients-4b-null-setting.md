# `nameservers=null` was served as a name

- **Found by** an independent test (model-run). `settings set shop.test nameservers=null` made `null.` the only nameserver. Case a of the same find, a numeric CNAME target, is [api-11](bug-api-11-relative-targets.md).
- **Cause.** The command had no spelling for the API's `null`, and sent the word as a name.
- **Fix.** `null` resets any setting.
- **Test.** `ClientCommandsTest.resetsASettingWithNull`, which failed without the fix.
