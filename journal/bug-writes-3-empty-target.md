# writes-3: an empty quoted target was saved as a name

- **Found by** an independent test (model-run) of the fix for relative targets, which caused it. `records set ZONE x CNAME '""'` saved the target `\"\".ZONE.`.
- **Cause.** `RdataQualifier` removed quotes only around at least one character, and so took the two quotes for a label.
- **Fix.** An empty name goes to the API unchanged, which refuses it.
- **Test.** `ClientCommandsTest.refusesAnEmptyQuotedTarget`, which failed without the fix.
