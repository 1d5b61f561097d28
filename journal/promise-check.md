# The independent check of the promises

A model that had written none of the code listed the promises, recorded clients under faults and checked the records. It then wrote the two fixes below, of which another model has read the one in the product.

**Question for separate machines.** With imports in flight, signed zones rolling their keys, outgoing transfers and secondary zones running, does any promise break when a primary, a broker, a root, a whole site or the whole origin
loses power, or a site is partitioned? Does PostgreSQL with `wal_init_zero = off` keep every acknowledged write through a power loss and a full disk? One machine cannot say: a kill keeps the page cache.

**Answer.** No run lost a saved write, mixed two versions, moved a name back or needed an operator. One promise broke, on one machine, and is fixed: a loaded import failed when no root could store images for 5 s.
Several faults took longer than their recovery limits.

## Method

Two recorders ran at once on each cluster, and `verify` followed, except after run A.

- **The checker** is `sablewire check`. On one machine it also injected the faults.
- **The second recorder** is in Python, shares no code with the project, and is not part of it. It keeps imports, rollbacks, reverts and edits in flight on zones of 14, 1,500 and 30,000 names, and of 130,000 on separate machines.
  Half of its imports are asynchronous. It rolls the ZSK of its signed zones continually, with waits of 6 s. It is also the primary of its secondary zones, signs some of them, and truncates one in seven of its long transfers.
  Each write is repeated with its key until the outcome is known, so the replay has the records of every version. dnspython validates the signatures.

`PlantedBugTest` shows that the checker's checks can fail. For the second recorder, 31 faults were planted one at a time in a copy of the history of run 3, at least one for each check, and all were found.
The first planting missed one, because the recorder's request for the list of jobs was invalid. Runs A and 1 therefore lack its upper bound on `start_version`.

## Promises

Counts are of separate machines + one machine. They cover runs A, B and 1 to 6.

| Promise | Check | Count | Verdict |
| --- | --- | --- | --- |
| **Brief:** a saved change reaches the edge, and a refused one changes nothing | Both replay the replies (`DURABLE`) | 385,528 + 538,287 saved writes | Held |
| **Brief:** quiet keys equal a full rebuild, byte for byte | `FINAL_BYTES`; every node's keys and the export against the second replay; `verify` | Every zone on 6 nodes after each run | Held |
| **Brief:** no name moves back | `MONOTONIC`, in both | 1,099,369 + 2,400,795 reads by the checker; 696,131 + 1,093,907 by the second | Held |
| **Brief:** a giant's neighbors are served within 10 s at p99 | `ISOLATION`, outside faults, with a giant of only 30,000 names | 1,268 + 2,150 edits | Held. The worst p99 was 2.4 s on separate machines, and 9.3 s on the overloaded one |
| **Brief:** no stale or wrong zone id, also with standby reads | `ZONE_ID` | 556,800 + 1,091,728 reads; 113,300 + 87,621 standby builds | Held |
| **Brief:** a flip writes a few keys; 60M records; 300 sites; merged bursts | Not here: these are [measurements](../docs/performance.md) | | Not checked |
| A node serves one version of a zone, so imports, rollbacks and reverts are atomic | `EXACT`, `ATOMIC`; a hash of all names of a zone, and consecutive queries to one node | 2,400 + 7,223 imports, 340 + 1,155 of them large; 52,741 + 84,314 whole zones read | Held |
| An import keeps the edits after its job began, and no others | `KEPT_EDITS`; `start_version` between what clients saw before and after | 19,915 + 40,911 kept edits in the second history | Held |
| A loaded job survives failures and commits | `IMPORT_JOB`; every 202 ends as `committed` | 343 + 335 imports were retried | **Broken 6 times in run 3**, by one fault. Held after the fix |
| Signed answers and denials validate | DS, DNSKEY, RRSIG and NSEC | 247,654 + 392,251 answers | Held. 12 could not be validated: see below |
| Every node publishes a key before and after any node signs with it | The DNSKEY RRsets of all nodes within 4 s of each answer | 288 rollovers on separate machines; 315 + 913 keys | Held |
| A secondary of a signed zone has matching data, signatures and proofs | The same, with NSEC chains and wildcards | 0 + 60,564 answers | Held |
| An AXFR or an export is one version, with every write saved before it | Its hash against the version of its serial | 2,125 + 13,346 whole transfers; 4,413 + 12,577 exports | Held |
| An IXFR replays to that version | Each deletion exists, no addition does, and the hash is equal | 3,949 + 29,918 differences | Held |
| NOTIFY survives the API nodes | One arrives after a zone's last change | 14 + 30 zones | Held. Changes before the last are not checked |
| A secondary zone serves one serial of its primary, never an older one, and converges | Edge reads, transfers and exports against the primary's serials | 171,745 + 343,351 reads; 35 + 144 truncated transfers | Held |
| `in_sync` means that every reachable node serves the change | `IN_SYNC`, in both | 29,159 + 84,144 replies to the checker | Held |
| A starting node never denies a name | `NO_EARLY_DENIAL`, in both | 682,229 + 1,063,943 answers to the second | Held |
| `min_sequence` never reads backward | `MIN_SEQUENCE` | 113,172 + 222,527 key reads | Held |
| A request with a key is saved once | `IDEMPOTENT`, in both | 15,515 + 29,643 copies by the checker | Held |
| A signed update is saved at most once; an expired write never | `NO_REPLAY`; `DEADLINE` | 2,236 + 5,155; 2,883 + 5,674 | Held |
| Digests and the auditor find nothing | `NO_DRIFT` | 1,008 + 1,748 digests | Held |
| The cluster recovers without an operator, also from a lost site | `RECOVERY`, in both | 32 + 119 faults | Held |
| Recovery takes 3 s after a power loss, 5 s after a full disk or a lost site | The slowest edit, below | | **Missed**, as the README says |
| Load alone causes no failover | `NO_FALSE_FAILOVER` needs a run without faults | | Not checked |

## Separate machines

Commit `05ebd8f3` ran with TLS on three sites 10 ms apart. Each site had VMs for the database with etcd, a broker and a root, of 2 cores each, and one of 4 cores for an API node and a builder. There were three relays and a client.
Forwarding and standby reads were forced, at about 230 saved writes a second. Runs A and B took 11 and 18 minutes on the same data, and 26 core-hours.
A power loss dropped the unflushed writes, and the edge nodes' files in `/dev/shm` were deleted. During each fault that is listed, 5 to 12 imports were in flight.

| Run | Fault | Slowest edit until saved, s, with retries and the outage |
| --- | --- | --- |
| A | Full disk of the primary; of all three database nodes. 15 s each | 8.0; 24 |
| | Power loss of the primary, twice; of a standby; of all three | 10.3, 5.4; 3.9; 29 |
| | Power loss of each broker; of all three | 1.9, 5.9, 2.5; 27 |
| | Power loss of a root, twice; of all roots; of a relay | 0.9, 1.7; 1.3; 1.5 |
| | Power loss of an API node with its builder; of all three | 3.5; 30 |
| B | Power loss of the primary's site, three times, for 15 s | 8.9, 4.8, 7.7 |
| | Partition of the primary's site; one way; of another site, twice; of the relays | 5.9; 5.1; 2.7, 2.3; 1.4 |
| | Power loss of the whole origin for 35 s, and meanwhile of a relay | 70 |
| | Full disk of a broker; of a root, and of a relay that then lost power | 2.3; 0.9 |
| | Full disks of all database nodes, and then their power loss | 37 |
| | A site is partitioned and loses power, and 23 s later a second one loses power | 52 |
| | Power loss of every node, for about 20 s | 59 |

The client timed out after 3 s, and chose any API node for each retry. Each figure is one fault, on machines whose speeds vary by up to a factor of 2. The primary's VM was at times saturated.

**`wal_init_zero = off`.** A full disk ended PostgreSQL 8 times with `PANIC: could not write to log`, 3 times on a primary and 5 on a standby, in the middle of a sparse segment.
Each node returned by itself or at its next start, and no acknowledged write was lost. The database nodes of run A lost power before the WAL had reached `min_wal_size`. The tool writes no half of a 4 KiB block, so torn writes are untested.

## One machine

It had 32 cores and load averages of 45 to 220, so no time means much. Each cluster had TLS, standbys, three brokers, three roots and three relays, in a test network.

| Run | Code | Seed | Faults | Result |
| --- | --- | --- | --- | --- |
| 1 | `05ebd8f3` | 301 | 35 blackholes and full, one-way and partial partitions, beside 20 moves | No violation by the product |
| 2 | `05ebd8f3` | 302 | 23 kills, pauses and cancellations at steps of imports | The same |
| 3 | `e50c1053` | 303 | 12: sites, the origin, and deleted, lost and blocked images | **`IMPORT_JOB`**, in both histories |
| 4 | `e50c1053` | 304 | 20: empty and old disks, whole roles, a stale primary, relays and retention, beside 16 moves | No violation |
| 5 | `56d07197` with the fix | 303 | Those of run 3 in the same order, and 3 more | No violation |
| 6 | `dd8b614e` | 401 | 14: kills and pauses at steps of imports, lost images and a broker | No violation |
| 7 | `168db0e8` | 401 | 8: a killed and a partitioned site, the origin, blocked images and kills during imports. Run 6 had drawn no site fault | No violation |
| 8 | `275a84fe`, the release's code | 401 | The same kinds, with 32,283 saved writes of the checker. Run by the project's lead model, with the same script | No violation |

## Findings

| Finding | Cause | Outcome |
| --- | --- | --- |
| Six loaded jobs failed with `No edge node could store the zone's image` while all nodes' images were blocked | `4fdbf18f` failed a job after three uploads, which take 5 s. The guarantee and the checker still expected a commit, and that fault had not run since | The builder retries for `--distribution-timeout-seconds`, as it waits for an image that does not spread. `StagingFaultTest` fails without that. **The job still fails after those 2 minutes**, and the guarantee now says so. The alternative, a commit without the image, holds the zone and tells the client nothing |
| The checker reported 51,502 violations in run A | It assumed a local cluster's default nameservers, and the deployment had its own | It now sends its settings with each creation, and `PlantedBugTest` has other defaults. The same history has no violation with those three names replaced in the model. Run B had the local defaults |

The second recorder had three faults of its own. Each first appeared as a violation.

| Reported | Cause | Outcome |
| --- | --- | --- |
| 6 signed answers each in runs 1 and B | They were the final reads, 11 and 19 s after the last DNSKEY query, and their key was in no recorded RRset. The rollover had gone on meanwhile | They remain unvalidated. The recorder now reads the keys then too, and it did not recur |
| 2 answers in run 2 | A root that resumed answered the checker's old queries, whose source ports the recorder had taken | It matches the id and the question, as a resolver does. The same history then has no violation |
| 1 export in run 1 | A secondary zone exports its empty first version, with serial 1, until its first transfer. That was also the primary's serial, so the recorder began early | It waits for the first transfer |

## Not covered

- Giant zones, high rates, several shards and moves on separate machines. The code after `05ebd8f3` ran on one machine only.
- Clock steps, slow disks, torn writes, `--edge-log roots`, and overlapping faults other than those above.
- KSK rollovers, switching DNSSEC off, NSEC3, imports of signed files, signed referrals and ALIAS.
- TSIG of responses and toward primaries, the expiry of secondary zones, and serials that wrap.
- Account tokens and quotas, the Cloudflare API, RFC 2136 prerequisites, the history, backups, restores and upgrades. They have system tests, but no recorded history here.
- The checker's faults `rolling_restart`, `unreadable_event` and `failing_build`, and a plain `pause`.
