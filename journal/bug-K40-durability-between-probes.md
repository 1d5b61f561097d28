# Commits were confirmed after durability was switched off

Found by a review (model-run). Each part was shown by a test that failed without the fix.

| Part | Cause | Fix | Test |
| --- | --- | --- | --- |
| Up to 0.4 s of commits after a reload | Only the probe checked | The same check follows `COMMIT` in its round trip, and each barrier on a server without an agent. There, explicit commits are confirmed too | `DurabilityCheckTest` |
| A standby's `fsync` | Only its probe checked, because a primary cannot see it | Without an agent, each write and barrier waits for a probe of each answering standby that starts after its commit. Concurrent commits share one | `DurabilityCheckTest`, as an expected failure |
| Accounts and credentials on a single server | No barrier follows them there | The check follows each of these writes | `DurabilityCheckTest.confirmsNoAccountAfterFsyncIsSwitchedOff` |
| One virtual address | Standbys were expected only of a URL with several servers | A node that has seen a standby requires one from then on, and `sablewire.requires_standby` says so from the start | `DurabilityCheckTest` |
| A product lowers `synchronous_commit` after its call | The function set it only once | A deferred trigger sets it again | `ProductInterfaceTest.raisesSynchronousCommitAgainWhenAProductCommits` |

A check before the commit would not do. When a reload empties `synchronous_standby_names`, PostgreSQL releases the waiting commits without a warning.

**What no check in a client reaches.**

- With `fsync` or `full_page_writes` off, a checkpoint and a crash can corrupt commits from before the reload.
- A node that starts behind one address, without `requires_standby`, sees exactly what a single server shows.
- A setting that is switched off and on again within one commit.
- A standby that the URL does not list, or that does not answer the node within 1 s. Waiting for it would let one failed standby stop the shard.
- A product that runs `SET CONSTRAINTS ALL IMMEDIATE` and then lowers the level.

**Not fixed.** On a single server, the commits of moves, restores and the outbox rely on the probe. Products' sessions are not refused on an unsafe server.

**Failed attempt.** The standbys' check first ran within the commit's pipeline. Its error then looked like an open transaction, and the `ROLLBACK` waited 15 s for a barrier.

**Cost.** One more statement in each write transaction. With your own PostgreSQL and standbys, one more round trip for each barrier, and a barrier for each commit of a move, a restore or the outbox.
There, each write and barrier also takes a round trip to the standbys, and a standby that falls silent delays them once, by its probe's timeout of 1 s (reasoned).
Behind one address, removing the last standby stops the shard until the nodes restart.

**Also found.** The new test hit a `NullPointerException` in HikariCP, which resets the auto-commit mode of a returned connection although the closed pool has discarded it. Every
failover closes the pools. `ServerPools` now ignores that, and `ShardTest.closesAManualCommitConnectionAfterItsPoolWasRetired` failed before.

**Open: a distant standby delays every write.** An independent test (model-run) gave one of two standbys under `ANY 1` a round trip of 0.1 and 0.4 s. The median write took 202 and 802 ms instead of
at most 18, and `in_sync` 0.8 and 3.2 s instead of 0.05. So the check costs two round trips to the slowest standby, not the one that was reasoned.
