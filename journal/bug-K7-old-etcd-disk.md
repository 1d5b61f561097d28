# An old etcd disk lost saved commits

Found by a review, and shown by an independent test (model-run).

**Symptom.** etcd went back to a record whose only voter had since fallen behind. That node was elected, and 20 of 21 saved edits were gone.

**Cause.** The agents believed any record.

**Fix.** Each node stores the record before it acts on it. Every update raises its writer's entry in a version vector; etcd's revision would not do,
because it climbs past the remembered one again. A commit and a promotion each need two nodes, so one node is in both and notices.
`StoredRecord.repairRollback` then takes the union of the members if the primary is the same, restores the remembered record if etcd's is its
ancestor, and otherwise treats the record as lost. The vector has its own key, so the record's format is unchanged.

**First attempt.** Without the ancestor rule, 116 of 10,000 simulated runs did not recover. In those that I read, the lost record had stopped the
primary, which left two nodes that were donors or had no data. That can still follow a divergent rollback, and needs a forced promotion; the
simulation accepts only this state as not recovered.

**Tests.** `FailoverSimulationTest` rolls the record back (200,000 seeds once, 10,000 in CI), and its variant `RECORD_NOT_REMEMBERED` must lose a
commit. `DatabaseControlTest.keepsCommitsWhenEtcdReturnsToARecordWithAFormerVoter` stages the sequence. The reproducer holds.

**The other new faults in the simulation.** It has mistaken force files and bootstraps, an unreachable etcd, failed copies and nodes that clients have lost. A confirmed read of the primary is a commit
there, and the variant `PRIMARY_READS_UNCONFIRMED` must lose one. Forged log lines, abandoned backends, raised limits and the claims of replaced machines are handled outside the rules, so only unit and system tests have them.

**Costs.** Two flushes on each node for each change of the record. A node that cannot write the file acts as if etcd were unreachable. Updates by
agents of the previous release are not counted.

A review (model-run) found by reading that a replaced primary with a full disk therefore never stopped. It now stops on any record that does not name it
(`FailoverRulesTest.stopsReplacedPrimaryThatCannotRememberTheRecord`).
