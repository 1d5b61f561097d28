# An etcd member stayed diverged after a rollback

Found by an independent test (model-run).

**Symptom.** One member lagged, and another returned with an old disk and formed a quorum with it. The third, which had the lost updates, never became ready again. If both histories had the same
Raft term, it was ready and served the abandoned record. The next failover did not happen.

**Cause.** Raft never truncates committed entries. Since [a restart keeps a member's data](bug-storage-7-etcd-restart.md), only an exit in the trial run counted as unusable data.

**Fix.** `MemberComparison` reads one peer, the member, and the other peer. The reads are linearizable, so a member that differs from two equal peers has diverged. The trial run applies that, and also
replaces a member that does not catch up while both peers are healthy. For a member that never restarted, each agent makes the comparison every 3 s and removes it. If a member
answers no linearizable read, its local state is compared with a peer's at the same revision. A removed member exits, and rejoins at its next start.

**Failed attempt.** The first version removed a member that stayed at one index in six checks. A review (model-run) showed that this also removed an intact member whose disk had stalled.

**Not chosen.** etcd's periodic corruption check raises an alarm that stops the whole cluster.

**Tests.** `DatabaseControlTest.replacesEtcdMemberWithUpdatesThatTheOthersHaveLost` failed without the fix; `MemberComparisonTest`. Both variants of the reproducer hold. So does a copy that pauses the third member
instead of killing it, and starts it after its exit.

**Cost and limit.** Six small reads of etcd by each agent every 3 s. A stuck member stays unready until it is restarted if it started without a trial run, if its
peers have compacted its revision, or if it differs only in entries without a key (reasoned).
