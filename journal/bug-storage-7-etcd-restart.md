# An etcd restart deleted intact data

Found by an independent test (model-run).

Every start removed the member, deleted its data and added it again. The loss of another member in between ended the quorum for good.

A member with data now runs etcd on trial until it is healthy, and is replaced only if etcd exits, as it does on damaged files or on a log that is
behind what it has acknowledged. A rollback through an old disk is handled by [K7](bug-K7-old-etcd-disk.md). A restart starts etcd twice.

The test is `DatabaseControlTest.replacesEtcdMemberOnlyIfItsDataIsUnusable`. The reproducer waits for the removal, which no longer happens, so a copy
of it kills the other member during the trial run, with the same verdict.

That copy holds (one run).
