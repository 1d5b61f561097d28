# An API node stayed ready beside a primary that refused it

Found by an independent test (model-run).

A rejection by `pg_hba.conf` counted as a slow primary, so `/ready` stayed 200 and each write waited 15 s. `Shard` now drops such a server. It is not
reported to the agents as unreachable, because a new primary refuses clients too until its standby has caught up.

`ConfirmedReadTest.leavesAPrimaryThatRefusesClients` failed without the fix. The reproducer holds.
