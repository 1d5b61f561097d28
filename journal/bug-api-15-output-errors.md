# Commands ignored errors of their output

- **Found by** an independent test (model-run). `tokens create` onto a full disk lost the only copy of the secret, and exited with 0.
- **Cause.** `System.out` swallows errors, so a writer on top of it never sees one.
- **Fix.** The writer sits on the file descriptor, and every client command checks it. From a lead of the same test, `zones export` now also flushes its file and keeps the permissions of the one that it replaces.
- **Test.** `ClientCommandsTest.failsIfItsOutputCannotBeWritten` and `exportKeepsThePermissionsOfTheFileThatItReplaces`, which failed without the fix.
