# `verify` read a standby that had missed a promotion

A lead of [an audit](bug-leads-4-standby-reads.md) (model-run). `verify` took any standby whose replay position was not below the primary's. One with a longer WAL of the old timeline passed, and hid a domain.

The standby's control file must now have the primary's timeline too. `pg_stat_wal_receiver` is more current, but needs a privilege that a user of one's own PostgreSQL may lack.

`PostgresSnapshotTest.avoidsAStandbyWhoseLongerWalIsOfAnEarlierTimeline` failed without the check. After a failover, `verify` may read the primary until the next checkpoint.
Two histories with one timeline id, as when a base backup is started beside standbys that were not emptied, are still not told apart.
