# One old disk took back etcd and a node's remembered record

Found in the simulation, and [left open](bug-etcd-rollback-timeline-ids.md) because every fix costs availability. Safety comes first, so it is now fixed.

**Symptom.** C is the only voter, and is cut off with its etcd member. A and B save commits. A fails, B returns with an old disk, and C is reachable again. B and C elect a
primary. Staged on the real programs, 20 of 22 saved edits were missing.

**Cause.** A rollback of etcd is noticed by the node that took part in both the lost commit and the new election. That node was B, whose `failover-record.json` had gone back too.

**Fix.** A starting agent treats etcd as unreachable until it has [caught up](../docs/failover.md#fault-model): etcd's members have the start times that it recorded, or both peers have
answered a request with its process's random id, or the operator has created `force-promotion`. The requests are in the ancestry's key, which agents of `f822414` do not read.

**First attempt.** With only that, 14 of 300,000 simulated runs still lost a commit, and one did not recover. The three that I read had two causes:

- Before it had caught up, B repaired a further rollback. That raised its count in the version vector to that of a lost update, which hid the loss from A. Such a repair now counts under the agent's id, and acknowledges no election.
- C alone completed an election from reports in the old record. It could not be promoted, but its next start wrote the history file. When A returned, the record was recreated from that history, which had the highest id.
  The electing node now neither starts nor streams until another has updated the record (`Ancestry.elector`).

| Not chosen | Why |
| --- | --- |
| Catching up from a working primary | That primary can be the node that was cut off and replaced |
| Two agents that have not restarted vouch in the record | Their old entries return with the record |
| Both peers after every start of an agent | A crash or upgrade of an agent alone would stop a shard that has lost a node |
| A restarted etcd member waits for both peers | A lost machine could not be replaced without the operator, and the old member could still elect the lagging one |
| etcd's term instead of its start times | A deposed leader keeps its term if the old disk acknowledges it |

**Tests.** Random faults lost a commit in only 1 of 50,000 runs, so the simulation now also aims at the sequence. Without the wait (`RESTART_UNCONFIRMED`), 509 of 3,000 runs lose one. With
the fix, none of 500,000 does, and all recover. `FailoverRulesTest` covers the elector. `DatabaseControlTest` stages the sequence and the force file.

On the real programs, the staged fault lost none of 21 edits. With the primary away, the force file ended the wait, and an edit was saved 31 s later by an ordinary election (load average near 140).
In a rolling upgrade from `f822414`, edits were saved after six kills of a database node with an etcd member, and after a kill of all six.

**The operator's way out.** At first the log line named `force-promotion`. An independent test (model-run) followed it on a lagging standby, beside a crashed primary and an absent third node. The
standby was forced, and 10 of 10 saved edits were gone, although no disk was old. The line now names `disk-is-current`, which only ends the wait, and is deleted at each start.

**Costs.**

- If one machine is lost and another restarts with its etcd member, the shard saves nothing until the first returns or is replaced, or the operator acts. [Kafka's controllers](bug-K2-old-controller-disk.md) on the same machines already wait then.
- After a restart of all machines, no node replays its WAL until all three agents run. A restart of one machine takes up to three more updates of etcd.
- Each agent reads each etcd member's `/metrics` every 3 s. A silent member delays an agent's start by 1 s.
- Each rollback that a starting agent repairs adds one entry to the version vector for good.
