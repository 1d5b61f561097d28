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


The simulation found no fault in the protocol itself. Its first version missed the bug in the sessions in 20,000 seeds: the plant was ineffective, and no fault let a process's messages outlive it. Both were corrected.

