# An empty flag value meant false

- **Found by** an independent test (model-run). `tokens create --read-only="$UNSET"` created a writable token.
- **Cause.** picocli reads an empty value as false, and the check for empty arguments exempted flags.
- **Fix.** It refuses `--FLAG=`.
- **Test.** `ClientCommandsTest.refusesEmptyArguments`, which failed without the fix.
