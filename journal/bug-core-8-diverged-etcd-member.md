# An etcd member stayed diverged after a rollback

Found by an independent test (model-run).

**Symptom.** One member lagged, and another returned with an old disk and formed a quorum with it. The third, which had the lost updates, never became ready again. If both histories had the same
Raft term, it was ready and served the abandoned record. The next failover did not happen.

**Cause.** Raft never truncates committed entries. Since [a restart keeps a member's data](bug-storage-7-etcd-restart.md), only an exit in the trial run counted as unusable data.

**Fix.** `MemberComparison` reads one peer, the member, and the other peer. The reads are linearizable, so a member that differs from two equal peers has diverged. The trial run applies that, and also
replaces a member that does not catch up while both peers are healthy. For a member that never restarted, each agent makes the comparison every 3 s and removes it, as it does one that follows the leader
but stays at one index in six checks. A removed member exits, and rejoins at its next start.

**Not chosen.** etcd's periodic corruption check raises an alarm that stops the whole cluster.

**Tests.** `DatabaseControlTest.replacesEtcdMemberWithUpdatesThatTheOthersHaveLost` failed without the fix; `MemberComparisonTest`. Both variants of the reproducer hold. In a copy that pauses the third member
instead of killing it, that member exited after 49 s, and after 6.5 s with the same term (one run each).

**Cost and limit.** Six small reads of etcd by each agent every 3 s. A member whose disk hangs for about 30 s can be removed too. A stuck member that started without a trial run, because its peers had no
quorum, answers no client and looks like a paused one: it stays unready until it is restarted (reasoned).
