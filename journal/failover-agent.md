# A failover agent in place of Patroni

## Problem

Promise 1 rested on 1,537 lines of Python that replaced private methods of an unpinned Patroni, and parsed WAL and pages
([Database failover](database-failover.md)). Each proof that a disk was intact had turned out to have a gap. Patroni's lock also
detected the wrong thing: a primary that reached etcd but no standby was never replaced (25 s on 16 machines), and a full disk cost 9.5 s.
The guard is in the history up to the commit that adds this file.

## Options

| Option | Verdict |
| --- | --- |
| Keep the guard, and mark every crashed primary (508c2f6) | Narrowed the `pg_xact` gap, but left it open when that node itself was promoted |
| Unmodified Patroni with a hook | A hook can refuse a candidate, but controls neither crash recovery nor rewinds |
| **An agent whose decisions are one pure function** | Chosen. [docs/failover.md](../docs/failover.md) has the rules |

## remote_apply

With `on`, a standby acknowledges WAL that it has not replayed, and only the WAL's bytes tell a partial record from a damaged one.
To see what `remote_apply` costs, two pgbench clients committed 100 times a second each, one in each mode, in the same run. It had
b055e2c's default cluster with one standby down, `bench zone-file --records 4M`, and a load average near 100 from other work.

| Commit p50 / p99 / max, ms | `on` | `remote_apply` |
| --- | --- | --- |
| The seconds with over 10 MB/s of WAL (about 390 commits each) | 4.1 / 46 / 59 | 5.6 / 37 / 61 |
| The rest, with the rebuild (about 2,700 each) | 3.3 / 14 / 36 | 3.5 / 16 / 33 |

This is one short run. In it the import itself committed with `on`, so replay did not pace it.
A query on a standby can block replay, and with it every commit. Both `max_standby_*_delay` are 250 ms, and vacuum no longer truncates tables.

## Detection

| Option | Verdict |
| --- | --- |
| A lease in etcd | Costs its 2 s even after a kill, and says nothing about the paths that commits need |
| A heartbeat commit | Covers network and disk at once, but writes WAL forever, and one stall of a shared disk would replace every primary on it. Not built |
| **The standbys probe the primary, and all must suspect it** | Chosen. It needs no watch and no lease: agents poll etcd twice a second, and every 10 ms after a change |
| **Each agent times a flush, and a standby compares the primary's verdict with its own disk** | Chosen for slow disks. The verdict travels as an advisory lock, because etcd may be on the same disk |

Time from the last commit on the old primary to the first on the new one, from a client that tried each node every 100 ms. The cluster was
`--small --standbys 2` with no other writes, at a load average of 17 to 80 on 32 cores. The guard's figures are from its own journal, on another day.

| Fault | Guard, s | Agent, s |
| --- | --- | --- |
| SIGKILL | 2.6 to 3.2 | 0.19, 0.25, 0.28, 0.35 |
| SIGKILL, together with one etcd member | | 0.92 |
| SIGSTOP | 2.6 to 3.9 | 1.53, 1.51; with an etcd member 1.61 |
| Clean shutdown | | 0.21, 0.25 |
| 450 ms added to each of the node's flushes, counted from the fault | not replaced | 2.49, 2.35, 1.91 |
| SIGKILL of all database and etcd nodes, counted from `local up` | | 4.6; 12.7 with 409 MB of WAL to replay |

An idle agent had 106 MB of resident memory and used about 2% of a core, a minute after its start.

At a load average of 92, 50 s of `bench steady --rate 8k` overloaded the cluster (p99 38 s), and no standby suspected the primary.
The checker found no violation in 16 faults of database and etcd nodes, with TLS and partitions (`--seed 1701 --seconds 420`, 72,157 saved writes).
Its slowest edit took 0.8 s around a kill of the primary, 1.9 s around a blackhole and 2.4 s around a partition. It took 29 s where the checker keeps
two or three nodes down and then starts them one by one; we did not separate that downtime from the recovery.

Two clusters that b055e2c wrote were upgraded with all their records: one after a failover and a clean stop, the other node by node under writes, with its
primary killed last.

## The simulation

The rules were first proposed with a model in which a copy, and an observation with its update, were single steps. `ShardSimulation` runs
the real function, and separates reading the record, observing, acting, each part of a copy, receiving and replaying. Writing it out changed these rules:

| Hazard | Rule |
| --- | --- |
| A copy of a standby ends at its minimum recovery point, which may be before the target | A restartpoint first, and the copy's control file is checked |
| The source restarts as a donor, or with an old disk, during the copy | Its run id is checked afterward. Slot names hold both run ids for the same reason |
| A readable node streams a donor's unsaved commits, a builder publishes them, and another pair is elected | It restarts first, which closes it to clients |
| An update times out, the agent changes its data, and the update then takes effect | Nothing is decided until etcd has answered. A new agent rewrites the record |
| Withdrawing a report before a transfer hides the target from the third node | The report stays, and names the source |

The first 20,000 runs passed. A million runs lost a commit 21 times. In the trace that we read, a member copied an elected node that was not
yet promoted, without a minimum LSN. The real probe would not have called that node healthy, but safety must not depend on the probe. With
that fixed, 1.5 million runs passed, and 2 million with 6.1 million promotions on the final rules. Of the eight broken assumptions, the rarest fails in 2 of 20,000 runs
(acknowledging unreplayed WAL), which shows how thin a short search is.

## What PostgreSQL added

- No query shows that replay has ended for good: a suspended startup process looks the same as a finished one. The agent puts the version of its
  configuration into `log_line_prefix`, and waits for the second `waiting for WAL` line with that version. The same line before
  `consistent recovery state reached` proves that the data is unusable. So the agent depends on the wording of some log messages. If that one
  changed, no node would report, and the tests would fail.
- A standby that crashes while it receives a new timeline's first segment has a file that hides the complete one of the old timeline. It would
  lose replayed commits without any storage fault. We found this by reasoning about recovery, and staged it. The agent copies the missing prefix.
- We guessed that a stuck standby logs `started streaming` at every attempt. One that fails in WAL that it has already received ends its receiver
  before that, and was never repaired. Waits without a connection error now count too.
- Streaming does not overwrite a damaged record that the same run has received, so such a voter must copy its peer. Its new run was no voter, and the election
  then waited for the dead primary. The simulation had missed that, because it restarts every member in the end. A voter's LSN now counts until the election ends.
- Clients are kept out by `pg_hba.conf`, not by a setting that they must check, so this also holds for other programs.

## A fork within a record at a segment boundary

This cost 13 and 20 s in [212 faults](checker-runs.md#runs-on-separate-machines). It is not rare: a primary flushes, and so sends, each segment
as it fills, and a full disk stops it exactly there. From `xlogrecovery.c` of PostgreSQL 15:

1. `XLogPageRead` retries a missing or invalid first page of a segment in place. It does not return to the record's start when a timeline forks there.
2. So the standby requests the new timeline from the boundary, and finds no continuation of the record. Now it returns to the record's start.
3. `RequestXLogStreaming` keeps `flushedUpto` within a timeline, so the startup process opens a first segment that it never received: `PANIC`.

**Wrong guess:** the [segment switch](database-failover.md) was taken for a fix. It only led from step 1 to the crash, which an almost empty database hid.

| Option | Verdict |
| --- | --- |
| Create the new timeline's first segment from the old one's prefix | No crash, but `flushedUpto` still covers its missing part, so replay would fail for good. Not built |
| Fetch that whole segment from the primary | WAL would reach a readable node without a slot, which the rules exclude. Not built |
| A restartpoint, and then a restart | It goes back to the primary's last checkpoint, and the new run is no voter. Not built |
| **An empty segment on the old timeline, beyond the fork** | Chosen. Its header has no continuation flag, so replay returns to the record's start before it streams |

The price is that the agent knows three offsets in a segment's header. It decides nothing from WAL bytes, and the file holds no record.
The new system test failed without the change, because the standby restarted, and passes with it. The segment switch remains for a third
node that is already streaming from the peer that is promoted.

## Not built

| Idea | Why not |
| --- | --- |
| `pg_rewind` | It trusts the pages that a donor may have corrupted. The price is a full copy after each crash of a primary |
| `pg_verifybackup` before a copy is installed | Keeping the old data until the copy has opened covers more, and also a crash between the two renames |
| A minimum target stored with each poll | It would keep one refusal of the guard: replayed WAL damaged on both standbys, beside an emptied primary. That is three storage faults |
| Reading Patroni's `last-timeline` in an upgrade | It needs etcd's v2 API. The first election hears all three nodes, and an id that none of them knows has no WAL |
| Fencing a replaced machine | Its nodes keep their names and certificates, so the operator must keep it off. Kafka and etcd have the same limit |
