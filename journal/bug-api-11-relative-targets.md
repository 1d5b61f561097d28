# Relative targets became top-level domains

- **Found by** an independent test (model-run). `records set shop.test www HTTPS '0 host'` served `0 host.`.
- **Cause.** A regular expression qualified only the last token of six types, and no numeric or escaped label.
- **Fix.** `RdataQualifier` uses the API's tokenizer and the position of the names in every type that has any.
- **Test.** `ClientCommandsTest.resolvesNamesWithoutDotInEveryPosition`, which failed without the fix.
