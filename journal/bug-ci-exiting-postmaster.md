# A test emptied a data directory while its postmaster exited

- **Found by** a run of `RestoreFromBackupTest` at a load average above 100: `NoSuchFileException: postmaster.pid`.
- **Cause.** The test kills the agent and waits for free ports. The postmaster deletes that file after it has closed its port, here during the test's own deletion.
- **Fix.** `TestCluster.emptyDataDirectory` repeats the deletion. It was seen once, and has no test of its own.
