# An empty argument deleted a zone

- **Found by** an independent test (model-run). `zones delete "" --yes` exited with 0 and deleted the only zone that the token saw.
- **Cause.** The command sent `?name=`, which the API took for no filter.
- **Fix.** `ArgumentChecker` refuses an empty value for every argument of every command except free text, so no command has to remember it. That includes a list such as `--zone-id=,`, which the parser splits into nothing.
- **Test.** `ClientCommandsTest.refusesEmptyArguments`, which failed without the fix.
