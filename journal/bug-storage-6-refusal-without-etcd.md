# Without etcd, a primary never accepted clients again

Found by an independent test (model-run).

The rules for an unreachable etcd could refuse clients but not accept them. They now accept once a standby has caught up, and a failed query no longer
counts as silent standbys.

The test is `FailoverRulesTest.acceptsClientsAgainWithoutEtcd`. The reproducer holds.
