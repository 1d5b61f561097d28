# An edge log among the roots

## Problem

The edge log was an edit's largest stage: 115 ms across three sites that are 20 ms apart, where one round trip should do. From the code, a batch waits for:

| Step on Kafka | Round trips |
| --- | --- |
| The builder's root is in another site | 0.5 |
| A free connection of three, and the earlier request of the same domain | About 0.6 |
| To the partition's leader | 0.5 |
| Both followers' next fetch, since each has one in flight; the records; the fetch that acknowledges them | About 1.6 |
| A root's next fetch, and the records | 1 |

Kafka pulls twice, with one fetch in flight, and waits for all in-sync replicas. No setting changes that.
An [earlier Raft prototype](edge-log-designs.md) was faster, and lost on its rule for old disks: every restart was a change of membership, and two restarts at once had no rule.

## Options

| Option | Verdict |
| --- | --- |
| Kafka, through a root in the builder's site, and without a timer below the mean rate | Built, and the default. See the figures |
| **Raft among the roots, with one rule for all restarts** | Built, behind `--edge-log roots` |
| The same in memory, without flushes | Not built. It saves two flushes, but a power loss of the roots would then cost a refill, 29 minutes at full size |
| Release after a second root, and write to Kafka behind it | Not built. The third root still cannot continue alone, since it may lack what was served, and two logs would have to agree on positions |
| Serve first, and repair a lost tail domain by domain | Not built. Every node that had the tail would have to hold those domains until the builders pass them |

## The protocol

`LogMember` is Raft with pre-votes, and three differences.

1. **A starting member asks every other member for its promised term and the end of its log, and takes no part until all have answered.** It adopts the highest promise, and votes as
   if it had the most current log. A committed entry is on two disks, so one answer covers it. The rule is the same for one restart or three, for a good, old or empty disk, and for a changed list of members.
   The end that it has heard of may be an uncommitted entry that then disappears, so a member that is below it and has no leader asks again.
2. **Terms are unique**, by random bits and the member's index. A member need not remember whom it voted for, and two candidates cannot split the votes.
3. **A member sends only what is on its disk.** The leader's copy and a follower's are then a majority of three, so followers apply after half a round trip and need no further message.
   That costs two flushes in a row. It also opens a hole: the leader sends an entry, restarts on an old disk, hears that nobody has the entry, and helps to elect another leader, before the entry arrives
   and is applied. So answering a recovery ends the asker's *session*, and entries of an earlier session are refused.

A lone root has nobody to ask, so it restarts the log at each start. The first version instead relied on the positions that running clients report, which leaves a window when they restart too.
For one root Kafka is therefore the better log.

If more than one disk is lost, the existing [detection and refill](log-restart.md) apply. `RootUpstream` holds them for both logs.

## Simulation

`LogSimulation` runs the product's `LogMember` on a seeded clock, network and disks: crashes of any number of members, pauses, one-way cuts, lost, repeated and overtaken messages, slow disks, retention,
and for one member at a time an empty disk or any earlier copy. It checks that no position is ever committed with two entries, and that all members commit again after the faults.

| Planted bug | Seeds of 3,000 that find it |
| --- | --- |
| A restarted member votes by its own log, as in plain Raft | 742 |
| It asks only one peer | 880 |
| It forgets its promise | 5 |
| Sessions never end | 2 |
| Votes ignore the logs | 657 |
| A crash undoes the last flush | 688 |

Without a planted bug, 79,500 seeds with one, two, three and five members had no violation, over 20M entries and 680,000 lost disks. The test runs 2,650.
The first version missed the bug in the sessions in 20,000 seeds, and the forgotten promise took up to 15,652. The first plant was ineffective, and each got a fault that aims at it; the long run precedes the second of those.
Two bugs are found by only a few seeds, so a bug that needs a longer chain of faults could be missed. The transport, the storage and the replica are outside the simulation.

## Figures

Commit `3457e89f` at 920 changes/s, with 5,000 zones and no TLS. **Each is one window of 15 s on a machine of 32 cores that ran other work**, at a load average of 5 to 64.
The delays are those of a TUN device (`scripts/bench-delay.sh`), which adds its own under load. Times are p50 / p99 in ms.

| Round trip | Log | Edge-log stage | Until the verdict, p50 | Whole edit | Cores: roots; brokers; all |
| --- | --- | --- | --- | --- | --- |
| 20 ms between three sites | Kafka | 83 / 169 | 8.8 | 128 / 204 | 1.2; 0.8; 5.2 |
| | **Roots** | 20 / 32 | 0.3 | **62 / 87** | 1.4; 0.6; 5.3 |
| 3 ms between all nodes | Kafka | 20 / 32 | 4.4 | 53 / 75 | 1.3; 1.1; 6.0 |
| | Roots | 13 / 22 | 0.4 | 45 / 144 | 1.8; 0.8; 6.9 |
| None | Kafka | 3.1 / 8.0 | 0.3 | 11.5 / 22.7 | 1.4; 1.3; 6.0 |
| | Roots | 1.7 / 2.8 | 0.3 | 9.3 / 17.5 | 1.5; 0.7; 5.4 |

Across sites the stage is at its limit of one round trip. At 3 ms it includes the builder's own round trip, so its limit is 6 ms; the rest, and that run's p99 of 144 ms, which is not in this stage, were not explained.

The stage's p50 across sites, change by change, at load averages of up to 106:

| Change | Kafka | Roots |
| --- | --- | --- |
| The verdict in the append stream, and a limit on the mean rate instead of a timer. Every site builds | 115, as before | 56, with appends sent to the leader |
| Builders run in the primary's site and append to its root, and the leadership follows the appends | 83 | 29 and 20 |

So the cheaper changes on Kafka gain a third of what the roots' log does. The verdict removes a wait of up to 20 ms and a read from each confirmation, which is not on an isolated edit's path.
Its gain, and the timer's, were not measured by themselves.

## Faults

| Run, with `--edge-log roots` | Result |
| --- | --- |
| `check`, three roots and a relay, seeds 11 and 14: 34 kills, pauses, old and empty disks, partitions and restarts of edge nodes | No violation. The slowest edit took 0.3 s at a kill, 1.5 s at a pause and 1.8 s at a blackhole |
| `check`, a lone root, seed 12: 7 kills and pauses | No violation. Edits took up to 16 s after a kill, with the refill |
| `bench fault --pause` of the leader at 10,000 changes/s | The slowest change took 1.04 s. A handover took 10 to 60 ms |
| The same with a kill | No result: other work saturated the machine, and replies took 8 s at the median |

Slow disks were only simulated. No run had separate machines, a power loss, or more than 10,000 changes/s.

## Decision

**The roots' log is the faster one, and stays behind its switch.** The documents and tests promise that any one root suffices, and a majority cannot keep that promise.
With it as the default, `NodeCrashTest`, `PartitionTest`, `FullEdgeDiskTest`, `RetireSiteTest`, `PinnedStatusTest` and `BuilderTest` passed. What remains to make it the default for three or more roots:

1. Decide that changes may need two of three roots, and that a restarted root may wait for a third that is down, as brokers and database nodes do. Until then it answers no queries, and relays that restart meanwhile get no barrier.
   A `disk-is-current` file gives an operator the same way out as there. In 4,000 seeds with such an operator the simulation had no violation, and it finds one when an old disk is confirmed.
2. `DigestTieTest` failed because it stops one of two roots, and `DataAgeTest` because it kills the broker. From their code, `AppendFailoverTest`, `CutOffRootTest`, `EdgeTreeTest`, `ImageTreeTest`,
   `LostEdgeLogTest`, `LostRootsTest`, `StoreAvailabilityTest` and the checker's `retention` fault also assume Kafka or one root. They were not run with it.
3. The switch stops all roots at once, where upgrades otherwise go one host at a time. Adding a root stops changes until all have restarted; a further root could instead read its peers without a vote.
4. A root that is started without the flag on an empty disk now asks the other roots, and exits if one has the flag. It still reads Kafka's outdated log if it reaches none, or on a disk from before the switch.
5. Removing Kafka's edge log, which would make the system smaller, needs an answer for one and two roots. Until then the switch adds about 2,000 lines. A root also stores each frame twice, in the log and in its frame cache.
