# An outage of both standbys used up the connections

Found by an independent test (model-run).

Each new connection committed a record. Its client timed out, the backend kept waiting for a standby, and the pool opened the next one. After 34
minutes no standby could log in.

A new connection now waits for the shared barrier of [storage-1](bug-storage-1-unreplicated-commit.md) before it is opened. After a timeout, the
barrier's next session terminates the abandoned one, whose commit is empty. A primary whose standbys are all silent is no longer ready.

`ConfirmedReadTest.accumulatesNoBackendsWithoutAStandby` failed without the fix.

The reproducer waits up to 55 minutes for the slots to run out. With `--max-outage-seconds 240` it holds: 14 of 100 slots were in use, and a write was saved
4 s after the standbys' start. In a run that I stopped after 910 s of outage, the last eight samples all had 15 backends.
