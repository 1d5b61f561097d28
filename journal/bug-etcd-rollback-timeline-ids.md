# Two timelines got one id after a rollback of etcd

A lead of an independent test (model-run), shown in the simulation only.

**Symptom.** etcd loses the update that elects a primary, after that node was promoted and before another has read it. The next election reserves the same id. A node's position names
only the id, so the abandoned WAL counted as part of the history. With more frequent rollbacks, 116 of 60,000 simulated runs had two writers for one id, and all recovered. With rollbacks aimed at
that moment, 5 of 30,000 did not recover. None lost a commit. By reading, one can if the abandoned WAL is the longest and its node shut down cleanly.

**Cause.** The [version vector](bug-K7-old-etcd-disk.md) protects only what two nodes remember. That held for commits, but not for the promotion itself.

**Fix.** The primary is promoted only after another node has updated the record, which it stores first (`Ancestry.acknowledgedRunId`). Any other node will do, so the wait ends whenever the
shard could save a commit. A recreated record keeps the last reserved id. Of two offered histories with one id, it takes that of two nodes.

**First attempt.** With the wait alone, 11 of 40,000 runs reused an id. In the two that I read, a recreated record had taken its last id from the nodes' history files.

| Not chosen | Why |
| --- | --- |
| Ids that differ by node | Every failover would skip ids, and the abandoned timeline could be the newest |
| A marker for a timeline that no standby has joined | Two more flushes, and a second kind of donor |
| A new field in the shard's state | Agents of the previous release refuse it. They have no claim, and the primary does not wait for them |

**Tests.** `FailoverSimulationTest` requires one writer for each id (100,000 seeds once). Its 10,000 seeds fail if the last id is forgotten, but not without the wait, which took 30,000 with more
rollbacks. `FailoverRulesTest` covers the wait and the choice of a history, and both of its tests failed without the fix.

In an upgrade from f822414, an edit was saved after each of ten failovers with one, two or three upgraded agents.

**Cost.** Each failover has one more update of etcd, and waits for the voter's next poll. In two logs, the promotion followed the election after 41 and 62 ms instead of 12 and 20 ms.

## Found later: one disk takes back both etcd and the node's memory

The simulation kept `failover-record.json` through every storage fault. If a fault removes it and rolls etcd back, 1 of 10,000 runs loses a commit
(`losesNoSavedCommitWhenOneDiskTakesBackBothEtcdAndTheRememberedRecord`). One machine's disk is enough:

1. A is the primary and C its only voter. B's disk is copied. C's machine is cut off, with its etcd member.
2. B becomes a voter, C is removed, and commits are saved.
3. A fails, B returns with the copy, and C is reachable again. Their etcd members have the record of step 1, and they elect a primary.

B and C then see exactly what they see if B was down since the copy and A failed when C was cut off. In that case the shard must recover without A, so no rule can have both. Safety would need each
restarted etcd member to wait for both peers, as [Kafka's controllers do](bug-K2-old-controller-disk.md). A shard would then not survive one lost machine and a restart of another, which
`MachineReplacementTest` requires of etcd. I did not make that trade at first. [The fix](bug-etcd-rollback-with-forgotten-record.md) makes it in the agents.
