# Database failover

The guard that this entry describes was replaced by [an agent](failover-agent.md).

## Problem

A saved change is on the primary and one of two standbys. When the primary fails, a node that has
every saved change must take over, within the 5 s that a failure window may last. A node that
returns with an empty or old disk must not lead or vouch for another.

## Options

Both managers were run with three PostgreSQL 15 nodes on one 32-core machine that other work kept
busy. A probe inserted a row every 10 ms. The figure is the time from signalling all processes of
the primary until the first commit on another node; three runs each.

| Manager | SIGKILL, s | SIGSTOP, s | Load average |
| --- | --- | --- | --- |
| pg_auto_failover 2.0: checks every 200 ms, unhealthy after 2 s, demote timeout 1 s | 6.0, 4.5, 5.7 | 4.6, 5.7, 4.9 | 115-133 |
| Patroni 3.0.2 with etcd: `ttl` 2, `loop_wait` 1, and the guard | 2.5, 3.3, 2.9 | 5.2, 5.3, 5.2 | 83-123 |
| **The same, with a 0.5 s timeout for election requests** | 3.3, 2.5, 2.7 | 3.2, 3.7, 3.4 | 43-59 |

Patroni was chosen before these runs, for two other reasons: pg_auto_failover's monitor is one
PostgreSQL server without failover of its own, and its extension must be installed into PostgreSQL's
directories, which needs root or a copy of them. Its advantage is that it has quorum commit built in.

Patroni 3.0's `synchronous_mode` names one standby, so that standby's failure stalls commits until
Patroni names the other, and it trusts that standby's disk. It was read, not run. Instead
`synchronous_standby_names = 'ANY 1 (...)'` is fixed in `postgresql.auto.conf`, where Patroni does not
reset it, and a `pre_promote` script checks the quorum (docs/deployment.md). The script also fences:
the witness has left the old primary, which therefore cannot commit. That is what allows a `ttl` of
2 s, although Patroni asks for at least `loop_wait + 2 * retry_timeout`.

## What failed

- `retry_timeout: 1` never elected a leader. Patroni's etcd v3 client gives up when less than a
  second of it remains. It is now 3.
- Reading that client showed that it renews the leader key with an unconditional put after a lost
  lease, so a resumed primary could take the key from its successor. The v2 client compares the
  owner, and is used instead. This was not reproduced.
- `failsafe_mode` deadlocked the old-disk test. A candidate that the guard refused had held the lock
  for a few seconds and removed the absent primary from the failsafe list. When the primary
  returned, it was the most advanced node and was barred from the election. The mode is off; see
  "Stalls of etcd and of the host" for what replaces it.
- Patroni's election compares LSNs without timelines, so a diverged former primary with a higher LSN
  would block the nodes of the newer timeline. Found by reading; the guard hides such a node from
  the election, and a test builds the case.
- Replication slots are created by Patroni's loop, so a standby logged "slot does not exist" until
  the next pass. They were replaced by `wal_keep_size`, and the guard has Patroni copy the primary
  again when a standby needs older WAL.
- Killing Patroni together with its children also killed the guard's watcher, and left PostgreSQL
  running as a second primary that could not commit and blocked the node's restart. The watcher now
  has its own session, and the launcher kills such a server.
- In a fault run on separate machines, the primary's clock was stepped forward by an hour and back.
  Patroni schedules by wall clock and went to sleep, its deposed PostgreSQL stayed a primary, and a
  second failure then stopped writes for 5 minutes. Patroni now runs on a monotonic clock, the
  watcher kills a node whose loop hangs, and a primary stops when it sees a later timeline's.
- The guard first held its "caught up" session open with `pg_sleep(60)`. That kept a snapshot, which
  stopped the pruning of hot rows and slowed all lookups on hot zones. The session is now idle.
- The history checker left a shard without a primary for six minutes, with all three nodes up. A new primary was cut off for
  5 s while the old one rewound from it. Its demotion restarted PostgreSQL, which dropped the "caught up" session, and the
  rule for restarted nodes needs all three. A restart of PostgreSQL alone cannot bring back an old disk, so the mark now
  lasts as long as the guard process. In a reproduction, a primary came after 3 s, where there was none after 35 s.
- In the same event `pg_rewind` failed, and Patroni started the half-rewound directory, which waited for WAL forever. Removing
  the directory at once could destroy a good copy while no primary exists. A file now marks the unfinished rewind, and the
  guard asks for a new copy, which Patroni makes only from a running primary. The test creates that file; it interrupts no
  real rewind.
- That fix was incomplete, and its claim about Patroni was wrong. On separate machines a new primary lost power while the old one
  rewound from it. The rule for restarted nodes needed the half-rewound node, which needed a primary to copy: 203 s without one.
  It ended because Patroni copies whichever node holds the leader lock, here a standby during a refused promotion, and that copy
  still counted as caught up. Now only a primary is copied, and a node without usable data says so through Patroni's API and is left
  out of the comparison. The first version of that was unsafe, as the independent review showed: our own rewind is one loss of data, and
  an old disk on its source a second. So the flushed marker holds the source's position, which the candidate must reach. Copying a
  standby that has reached that position would also work, but keeps the shard down for a whole copy.
- The next run on separate machines found two more states that needed an operator. A rewind had succeeded when all three nodes lost
  power. That server accepts no connection until it has streamed more WAL, so the election again waited for it. The marker now lasts
  until the first connection, and the node copies again if the timeline has changed meanwhile. And seven backends survived a killed
  postmaster, waiting for a dead process's lock, and kept the shared memory that a new server checks for. The watcher now kills such
  backends. Both fixes ran on one machine only.

## WAL that a node writes without a promotion

A checker run on 6313853 restarted the primary with an old disk. Patroni's single-user crash recovery wrote a checkpoint below
the next timeline's switchpoint, and the node started as a standby without a rewind. Replay stopped at that record, while the
received position, which the guard trusted, went on. The test for it found worse on 6b76546: Patroni's recovery also switches to a
new segment, so the old disk had the highest position (0/14000A0 against 0/1206300), passed the comparison of all three nodes, and
was promoted without the saved edits. One old disk was enough.

| Option | Result |
| --- | --- |
| Mark the node until it has been rewound | Rejected by reading. `pg_rewind` does nothing for a target that ends before the switchpoint, and the node could not take part in an election |
| **No single-user recovery, except under the rewind's marker** | A crashed primary recovers as a standby, which writes no WAL, and Patroni rewinds it if it has replayed past the switchpoint. All WAL of a timeline then comes from one server. A cleanly stopped primary's last checkpoint is part of that WAL |
| Compare replayed positions only | Unsafe: a witness with a slow or stuck replay would hide commits that it acknowledged |
| Require that the candidate's replayed and received positions are equal | Never true after a partial record, which 6 of 11 primaries left that were killed while writing 8 MB records |
| **The candidate has replayed all, or `pg_waldump` finds no complete record after its replay position** | Those 6 promotions were allowed. The wait event, which the guard used before, is the same for a stuck replay and a finished one |

- A witness counts with its received position. `IDENTIFY_SYSTEM` understates that during the replay after a restart, and
  while the node receives a later timeline than it replays. Such a node is no witness until that ends.
- A standby whose replay fails at one position in ten checks, while its primary is ahead, copies the primary. This replaced the
  query for removed WAL. Only failed attempts count, so a slow disk or link starts no copy.
- The kills above exposed a stall in PostgreSQL 15.18. If the old timeline ends within a record exactly at a segment boundary, a
  standby asks the new primary for the next segment and gets `requested starting point ... is ahead of the WAL flush position`. No
  commit is possible, so the primary does not get there. With the copy, commits resumed after 11.8 s on an almost empty
  database. The standby now has the primary switch segments: 3.3 and 3.2 s. No system test builds this state.
- A former primary now streams before its rewind, and so learns of the next timeline. PostgreSQL refuses to start with a history file
  that forks before its replay position, and without a primary no rewind would follow. The guard removes such files before a start.
- The watcher removed the `unreplayed-data` marker, and Patroni could act on that before the flush. Patroni's own thread now removes it
  before a cycle, and the promotion check does before it allows.

## Stalls of etcd and of the host

In one of four full-size benchmark runs, writes stopped for about 5 s with no fault injected, on a machine with disk stalls of about
1.5 s. Its logs are lost, and the likely cause turned out to be [vacuum](disk-stalls.md#vacuum-after-a-checkpoint). To see what a stall costs, four clients wrote through the API every 20 ms to
`local up --small --standbys 2` on six cores, with the data in memory, while processes got SIGSTOP and SIGCONT. The figure is the longest
gap between saves in seconds, for two runs; P marks a promotion. "Before" is 6372d6a.

| Stall, s | All etcd, before | After | etcd leader, before | After | All database and etcd, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5 | 0.03, 0.04 | 0.03, 0.04 | 0.03, 0.03 | 0.03, 0.03 | 0.53, 0.51 | 0.51, 0.52 |
| 1 | 0.03, 0.03 | 0.04, 0.03 | 0.03, 0.02 | 0.03, 0.03 | 1.03, 1.03 | 1.02, 1.01 |
| 1.5 | 0.04, 0.03 | 0.03, 0.03 | 0.03, 0.03 | 0.03, 0.02 | 1.53, 1.52 | 1.52, 1.53 |
| 2 | **1.07**, 0.03 | 0.03, 0.04 | 0.03, 0.03 | 0.03, 0.03 | 2.02, 2.04 | 2.03, 2.02 |
| 3 | 0.04, **1.06** | 0.03, 0.03 | 0.03, **0.75** | 0.03, 0.03 | **3.25 P, 3.07 P** | 3.07, 3.05 |
| 6 | **1.34 P, 1.32 P** | 0.03, 0.03 | 0.04, 0.04 | 0.03, 0.04 | **9.62 P, 13.22 P** | 6.12, 6.10 |
| 15, one run | | 0.04 | | | | 15.13 |

After the change, no run had a promotion or a restart. Real failover took as long as before: 2.7, 3.3, 2.6 s before and 3.2, 2.6, 2.6 s
after SIGKILL of the primary; 3.9, 2.9, 3.1 s and 3.4, 2.6, 3.4 s after SIGSTOP.

| Cause | Rows | Change |
| --- | --- | --- |
| A standby that saw no leader key left the primary until its next cycle, although the primary had just answered its election request | The gaps of about 1 s | It keeps its upstream. This uses the answers of the election, so a real failover sends no further request |
| The primary demoted itself when etcd did not answer | All etcd, 6 s | It stays while a standby confirms within 0.5 s that it follows, unless the lock names another node |
| The watcher stopped a primary after a freeze of 2.5 s, in case it was deposed | All, 3 and 6 s | Removed. A deposed primary cannot commit, clients choose the highest timeline, and Patroni's next cycle or the watcher stops it |

The changes were measured together; the rows follow from the logs' counts of restarts and removed upstreams.
A longer `ttl` would lengthen every failover. `failsafe_mode` needs every member to answer, and deadlocked as described above.

The guess that a stall of 1 to 1.5 s explains the 5 s was not confirmed: it cost no more than its length. A freeze of more than 2.5 s
did cause a failover, which added up to 7 s.

Both sets of changes were checked on 9695a17, with the data in memory. The history checker found no violation with database faults:
seed 1250 (6 faults, four cores, tripled timeouts) and seed 1251 (15 faults, `--small`, six cores). Three primaries killed in
`bench fault --small --rate=3000` delayed no change by more than 4.0 s. No run had separate machines or a network partition.

## Three ways to lose a commit that the review reproduced

The checker's runs had passed. The independent review then built each case by hand on 6d40d12, and each lost an acknowledged commit.

| Case | Options | Choice |
| --- | --- | --- |
| **A deposed primary takes the free lock.** Its whole machine was frozen, its successor committed and failed, and on their return the others rewound to it. Removing the freeze timeout had opened this; the tests' pause had missed it by sparing the watcher | Restore the timeout: it causes needless failovers and races with Patroni. Require that both standbys follow: a new shard without standbys could never get its lock back. Refuse to rewind to a lower timeline: a later timeline without commits must be rewound | A candidate writes its name to a key that never expires. A primary creates or renews the lock only while that name is its own |
| **Two promotions take one timeline id.** The first node failed before its witness saw the id, returned with more WAL, and won a later election | Compare history files: they can be identical. Mark a promoted node until a standby has its WAL: leaves a window | The candidate reserves the id in etcd, and writes empty history files for skipped ids, which makes PostgreSQL choose it |
| **A damaged record passes for a partial one.** `pg_waldump` reports both alike | Parse the record's length: the damage may be there too | A partial record must end at a page boundary, and no peer may have replayed further |

The timeline fix had two faults of its own, which the review also found. The guard removed the empty files at every start, so a restarted standby
did not find the later timeline, understated its position, and a commit was lost; it now removes only files above the newest reachable one. And the
id was reserved after the check, so a candidate that froze between them could outrank a primary elected meanwhile; the key is now read before the check and compared when written.

A CI run then hung on one more state. A node rewound from a primary that was itself a fresh copy and lacked the segment of the fork. It replayed its own diverged
segment and stuck before it accepted connections, so the check of its replay never saw it. The watcher now also reads the startup process's title, and has the
primary copied when that process sleeps in one segment for 10 s. Damage that a standby has streamed from a refused candidate is repaired the same way, but only once a primary exists.

That still missed damage in WAL that ends exactly at a page boundary, if no reachable peer had replayed it.

## Partial and damaged records

Staged on 186026d: one standby is behind, the other has an inverted byte in an unreplayed record and a commit after it, and a segment
switch ends its WAL at a page boundary. With the primary killed, it was promoted without the commit.

| Option | Result |
| --- | --- |
| `xl_tot_len` reaches past the received position, and each later page header has the matching `xlp_rem_len` and `xlp_pageaddr` | Necessary, but a damaged length in the last page has no later header, and hides up to 8 kB of commits |
| Also require that proof from the witness | Rejected by reading. The hidden commit may be on the candidate alone, and a witness that streams from the candidate gets the same bytes |
| Search for a length at which the CRC matches | Not built. It misses damage that covers the length and the next field |
| **Also add up the record's block and data headers, as `DecodeXLogRecord` does, and check that `xl_prev` is the last replayed record** | Chosen. The headers repeat the length. `xl_prev` exposes a lost write, which leaves a well-formed record of a recycled segment |

The headers may themselves be cut off. That is accepted only if no commit record (34 bytes) fits after any point at which the record could have ended.
`test_postgres_wal.py` cuts real WAL at the page boundaries within its records, all of which must pass, and damages each length that precedes a commit in its page.

The same staging found a second loss, with no page boundary. If the candidate's PostgreSQL restarts, it forgets the received position and reports the damaged
record as the end of its WAL. The "caught up" mark survived that restart, on the wrong guess that only a restart of the node can lose WAL.

| Option | Result |
| --- | --- |
| Drop the mark at every restart of PostgreSQL | Exact, but a demotion while one standby is down would leave no primary |
| Remember the last polled position | Misses the commits since the last poll |
| **Restore the mark after catching up with a primary, or if no record follows the replay position** | Chosen. A later page with its own address, or an `xl_prev` that links to this WAL, is such a record, unless it is partial. Damage that erases all of these is missed, like an old disk swapped in under a running node |

Damage that has spread to both standbys, plus a lost disk on the primary, should need `force-promotion`: no node can replay the later commits, and only an operator may
give them up. The guess that it already did was wrong. Staged with a restart of both standbys, each took the damage for the end of its WAL, the comparison
of all nodes passed, and a commit was lost silently. Beside an emptied peer, the candidate is now refused if records follow its replay position. Without an
emptied peer it is not, because a torn write after a power loss looks the same and the comparison already covers one loss.

## Restarts after damage

A second review and our own reading found four more failures, each of which needs WAL that the disk has damaged after its flush.

| Failure | Options | Chosen |
| --- | --- | --- |
| The end of a standby's WAL is zeroed and its PostgreSQL restarts, so no later record shows the loss | Dropping a standby's mark at every restart was built first. It left no primary in `promotesAgainAfterDemotionWhileOneStandbyIsDown`, because the guard itself stops a standby under a paused Patroni. It also spared a crashed primary, and that lost a commit | The watcher polls the flushed LSN every 100 ms, and replay must reach it. Only an erasure that is confined to the last interval is missed |
| A backend of the primary crashes, and PostgreSQL recovers in place up to the damage | Found by reading | `restart_after_crash = off` under Patroni, so the promotion check runs. A backend's crash now costs 5 s. Without standbys the setting would only end the server |
| The old primary returns and follows the refused candidate. Streaming starts at a segment's beginning, so the damaged bytes replace the last intact copy; no primary ever started again | Never streaming from a candidate would add a Patroni cycle to every failover | A node streams from a standby only if it is behind, or equal and the source has replayed everything |
| A crashed primary's recovery ends at the damage, before the fork. It is not rewound, and kept 13,616 rows that no other node had | `pg_rewind` reads the same WAL. Copying whenever records follow the end would also copy after each torn write. Scanning all pages at each start is exact but slow | Scan the pages only if records follow. One that is ahead of the WAL makes the node count as emptied |

The first and last choices each left a gap, and were replaced as follows.

## An exact final LSN

Polling missed an erasure of the last 100 ms of commits, and the page scan missed one that left no later record.

| Option | Verdict |
| --- | --- |
| Every restart ends the mark | With one node down, a brief partition then demotes the primary for good |
| Never demote | Clients of a cut-off primary would stay with it |
| **A crash ends the mark. A planned stop suspends the postmaster, kills its senders and receiver, and reads the flushed LSN** | Exact. The LSN is in shared memory and valid for the next run only |
| Copy every crashed primary | Needs no check, but loads the new primary after each crash, and does not cover the node's own promotion |
| **Scan all pages, and compare `pg_xact` with the commit records** | In memory: 4.1 to 4.6 GB/s of pages, and 0.7 to 3.7 s for 1 GB of WAL. Not timed on a cold disk |
| Clear the newer bits of `pg_xact` before recovery | One mistake about a running server would destroy commits. Not built |

The price: with one node down, a crash of another's PostgreSQL, or a second stop during its replay, leaves no primary until the first returns.

**The first version passed all tests and the random checker, and was worse than the gap that it closed.** Three independent reviews staged these failures in it and in its fixes.

| Failure | Effect | Fix |
| --- | --- | --- |
| `pg_waldump --path` took the segment size from a zeroed, preallocated file, and we discarded its error. An intact primary counted as emptied | 253 commits lost | Name the segments; raise on an unknown error |
| A failed start made an old disk's shutdown checkpoint look like the last run's. So did a disk that was swapped under a suspended Patroni | 2,070 and 3,822 lost | Accept it only after a run that caught up, and at or after that position |
| An orphaned backend may write during the scan | False alarm | Kill it first |
| After a crash in `REINDEX`, pages are ahead of an intact WAL | 546 lost | **A false alarm must be harmless**: the node keeps its WAL and its vote, and only needs a copy (`untrusted-pages`) |
| Patroni's `/restart` started a crashed server as a primary. This is older than the change | 908 lost | Refused |
| An untrusted node streamed at its first start, and a sweep read it | Wrong DNS answers | It gets no upstream, and clients do not read it |
| `force-promotion` promoted an untrusted node; a stale marker blocked a restore | Standbys panicked; no start | Refused; allowed |

The comparison with `pg_xact` skips transactions that began before the last checkpoint, or before the first surviving commit after a promotion. Commit `3cc263a` covered them, and was reverted:
in two of two runs of `DamagedWalTest` it marked an intact primary as untrusted, which had crashed seconds after its promotion. The cause was not found. We suspect the xids of a `RUNNING_XACTS`
record whose commits precede the redo point and were waiting for a standby.

Three cases that cost only availability were left, because each remedy adds another way to misjudge an intact node: a standby whose WAL ends before its minimum recovery point, the
second stop above, and an untrusted node from which no peer can stream. A repair can also wait for Patroni's start timeout of 60 s.

## Clean-ups that were not made

| Proposal | Why not |
| --- | --- |
| psutil for the watcher's scan of `/proc` | 24-26 ms of CPU time per scan of 540 processes, against 3-5 ms, every 3 s on each database node |
| Patroni's `fsync_dir` in place of `flush_directory` | Its import takes 32-40 ms, which the promotion check would add to every failover. The guard now uses only its own |
| One way to find a node's processes | The checker may share no code with the product, and `killOrphans` must find only PostgreSQL. `TestCluster.pauseNode` spares the watcher, which two tests need |

The failover tests were one class of 741 s on four cores. As three classes side by side on the same cores they take 300, 328 and 414 s.

## Kafka controllers and etcd

Neither can tell that its disk is an old copy. At every start the launcher therefore discards the
member's metadata if the other two have a quorum. Kafka's dynamic quorum then adds the new directory
id as a voter once it has caught up; for etcd, the launcher removes the member and adds a new one.

## End to end

`bench fault --rate=1000 --zones=1k` on the default local cluster, one run each, at a load average of
45-65 from other work. p99 from submit to visible in the 10 s after the fault, with no lost change:

| Victim | SIGKILL, s | SIGSTOP, s |
| --- | --- | --- |
| Database primary | 4.0 | 3.5 |
| Broker | 2.8 | 2.1 |
| Builder | 2.1 | 2.2 |
| API node | 0.4 | not run |
