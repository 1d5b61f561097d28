# A long statement killed the agent

Found by an independent test (model-run).

PostgreSQL logged a refused statement of 40 MB as one line, which the agent read into a heap of 64 MB. `ServerLog` now keeps 8 KiB of a line and 100
continuation lines of a message.

The tests are `ServerLogTest.truncatesLongLinesAndMessages` and that of [storage-2](bug-storage-2-forged-log-line.md). The reproducer holds.
