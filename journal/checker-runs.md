# Runs of the history checker

[History checker](history-checker.md) has the design and what each early run found. [Another entry](figures-before-1.0.md#runs-of-the-checker) has the result of `d4e03ba`.

## Up to b055e2c, with Patroni

The database's failover lost acknowledged writes, or kept unacknowledged ones, in the [staged fault sequences](figures-before-1.0.md#staged-failover-sequences). Each is now fixed and has a test.
No other run has found a lost write or a wrong answer. **No run of 200 faults on separate machines in this period passed
`RECOVERY`**: each left the cluster unable to write or build for minutes. The fixes for the last run's three stalls,
in 924328c, and all later changes to the failover were checked on one machine only, so without a network partition.

The separate machines were 15 VMs of one core, whose speeds vary by up to a factor of 2, with TLS: three databases with etcd,
three brokers, two API nodes, two builders, three roots and two relays. The flags were
`--rate 100 --domains 300 --read-rate 50 --burst 300 --giant-names 30000`. A fault began every 4 to 10 s, so faults overlapped.
Most runs on 4 or 6 cores shared them with other clusters. All kept their data in memory, and had `--rate 100 --read-rate 100 --burst 200 --giant-names 10000`.

| Machines | Commit | Faults | Saved writes | Reads | Result |
| --- | --- | --- | --- | --- | --- |
| One; 8 cores | d5a2e6d | 18 | 45,204 | 151,710 | No violation, with every kind enabled. `--seed 14678 --seconds 300`, with the cluster of seed 7307 and Kafka segments of 1 MiB |
| One; 8 cores | d5a2e6d | 14 | 24,082 | 76,894 | No violation. `--seed 34668 --seconds 180 --roles log,edge --faults kill,kill_role,pause,empty_disk,old_disk,retention`, also with a retention of 1 MiB |
| One; 8 cores, data in memory, beside a test suite | 0c4e76c | 12 | 30,349 | 108,758 | No violation, with every kind enabled. `--seed 7506 --seconds 210`, otherwise as seed 7307 |
| One; 4 cores, tripled timeouts | 1f0090c | 3 | 22,046 | 85,228 | No violation, with every kind enabled. `--seed 7505 --seconds 180`, with the same cluster as seed 7307 |
| One; 4 cores, tripled timeouts | 1f0090c | 4 | 15,790 | 18,937 | No violation. `--seed 7504 --seconds 130 --roles database --faults kill,kill_role,pause,empty_disk,old_disk,lagging_standby -- --small --standbys 2` |
| One; 4 cores, tripled timeouts | dda3d36 | 3 | 16,302 | 23,405 | No violation. `--seed 7503 --seconds 130 --roles database --faults kill,kill_role,empty_disk,old_disk,stale_primary -- --small --standbys 2` |
| One; 4 cores, tripled timeouts | 45f7bd0 | 8 | 42,552 | 154,973 | No violation. `--seed 7502 --seconds 270`, with the same cluster as seed 7307. Every kind was enabled, but no database fault fitted |
| One; 4 cores, tripled timeouts | 9a497c6 | 5 | 35,625 | 93,628 | No violation. `--seed 7501`, otherwise as seed 7301 |
| One; 6 cores | 0ce71a7 | 10 | 34,952 | 144,144 | No violation, with every kind enabled. `--seed 7421 --seconds 300`, with the same cluster as seed 7307 |
| One; 6 cores | 0ce71a7 | 8 | 37,409 | 49,467 | No violation. `--seed 7422 --seconds 300`, otherwise as seed 7306 |
| One; 6 cores | 7fb1df1 | 9 | 44,186 | 162,719 | No violation, with every kind enabled. `--seed 7309 --seconds 300`, with the same cluster as seed 7307 |
| One; 6 cores | 7fb1df1 | 8 | 42,731 | 61,193 | No violation. `--seed 7308 --seconds 340`, otherwise as seed 7306 |
| One; 6 cores | fa51791 | 14 | 41,830 | 160,759 | No violation, with every kind enabled. `--seed 7307 --seconds 350 -- --small --standbys 2 --brokers 3 --edges 3 --root-edges 2` |
| One; 6 cores | c961d41 | 16 | 49,841 | 69,054 | No violation. `--seed 7306 --seconds 400 --roles database`, every kind but `rolling_restart`, `-- --small --standbys 2` |
| One; 6 cores | e8b3009 | 10 | 74,106 | 251,941 | No violation. `--seed 7305 --seconds 420`, with the same cluster as seed 7307. Every kind was enabled, but no database fault fitted |
| One; 6 cores | 6d40d12 | 13 | 60,487 | 81,884 | No violation. `--seed 7303 --seconds 420 --roles database,coordinator`, every kind but `stale_primary`, `-- --small --standbys 2` |
| One; 6 cores | 6d40d12 | 2 | 48,553 | 136,393 | **`DURABLE`, `NO_DRIFT` and `RECOVERY`**, fixed in b351407. `--seed 7302 --seconds 60 --faults stale_primary -- --small --standbys 2` |
| One; 6 cores | 6d40d12 | 6 | 35,884 | 92,761 | No violation. `--seed 7301 --seconds 240 --roles log -- --small --brokers 3 --edges 2 --set log:log.segment.bytes=1048576` |
| One; 6 cores, tripled timeouts | 6d40d12 | 11 | 31,079 | 126,018 | No violation. `--seed 1250 --seconds 240 --roles database --faults kill,kill_role,pause,empty_disk,old_disk,lagging_standby` |
| One; 10 cores, 18 nodes, data in memory | 924328c | 11 | 198,184 | 905,247 | No violation, and `verify` passed. `--seed 91 --seconds 480 -- --edges 5`. After all five edge nodes were killed, edits took up to 59 s to be served |
| The same machine | 924328c | 5 | 49,691 | 177,210 | No violation, and `verify` passed. `--seed 92 --seconds 150 --rate 100 --read-rate 100 --giant-names 30000`, with relay, retention and build faults |
| Separate | d9ad9b1 | 201 | 185,706 | 828,973 | Three stalls, listed below. The run had to end during the last, so only the order of its writes and reads was checked, without a violation |
| Separate | a7022eb | 149 | 152,895 | 746,038 | `RECOVERY`, and `ISOLATION` through the same delay: reconnecting TLS clients overloaded the API, fixed in ba9fba7. All other checks and `verify` passed |
| Separate | a7022eb | 68 | 46,816 | 311,129 | `RECOVERY`: no primary for 203 s, fixed in 43b2f4b. Only the order checks and `verify` ran, and passed |
| Two cores; one API node, builder and broker | 50ad951 | 4 | 11,389 | 33,172 | No violation |

| Stall on d9ad9b1 | Trigger | Fix in 924328c | Checked, on one machine |
| --- | --- | --- | --- |
| A database node cannot start: `pre-existing shared memory block is still in use` | SIGKILL hit the postmaster but not all of its backends | The node kills such backends | `ServerFailoverTest`, with a suspended backend. Not in a checker run |
| No builder joins its group: readiness check `change-log-group` fails | All brokers restarted. Probably a race in Kafka 4.4.0: a broker that regains `__consumer_offsets` while it is still loading it never expires the dead builders | `max.poll.interval.ms` is 10 s, which bounds the wait. The race remains | With the race forced, builders joined after 308 s with Kafka's default, and after 16 and 18 s now. The original logs lack the level that would prove this cause |

| Fault on d9ad9b1 | Count |
| --- | --- |
| Kill; pause | 34; 30 |
| Partition; one-way partition; slow link | 31; 20; 10 |
| Slow disk; full disk | 8; 11 |
| Empty disk; old disk | 12; 8 |
| Clock step of 30 s or 1 h | 12 |
| Power loss of one machine | 21 |
| Power loss of all brokers, all roots, all databases, everything | 4 |

The runs on separate machines had one shard and no distant site, and left too little time without a fault to check `ISOLATION`. On 4cb380a, with two shards
and two relays 100 ms away on 1.5 Mbit/s, a giant's neighbors reached every node within 2.9 s at p99.

## After forwarding, partition moves and the failover agent

### What the checker lacked

| Gap | Options | Choice |
| --- | --- | --- |
| A retry must not take effect after a later write | Rely on retries after faults; or send copies on purpose | Copies. Faults alone give a few hundred retries a run, nearly all within seconds. Sixteen slots, each replaced half as often as the previous, give copies of every age, so they cross failovers and moves |
| Moves | A fault kind; or a loop beside the faults | Both. One fault at a time never combines a move with a failover, and the loop also works on separate machines |
| Forwarding starts at 1,000 writes a second on a node, and standby reads at 48 quiet domains in a group | More load; or force them with flags | Flags, and their counters in the report. The automatic choice of a standby is therefore not checked, only the reads |
| `PromisesTest` passed with any number of faults | Assert a count for its 50 s; or run until the count is reached | `--min-faults`. On a saturated machine one fault took 50 s |

The first version timed its kill from the start of `shards move`. On a busy host the JVM needed longer than that, so the delay now begins at the command's first line.

### Runs

One machine of 32 cores, shared with other clusters and builds, in a test network with TLS. Each had two shards with standbys, two API nodes, two builders,
`--moves`, forced forwarding and standby reads, and `--rate 200 --burst 300 --giant-names 30000`.

| Seed | Load average | Faults | Moves (killed) | Saved writes | Result |
| --- | --- | --- | --- | --- | --- |
| 101 | 90 to 200 | 4 kills and pauses | 5 (1) | 31,787 | `IDEMPOTENT` six times: the first finding below |
| 102 | 50 to 135 | 14, every kind enabled; three brokers, three roots, a relay | 31 (11) | 145,353 | No violation. Its logs showed the second and third findings |
| 103 | 20 to 70 | 26, of databases, builders and API nodes; one broker, one root, a relay | 30 (9) | 104,509, with 178 rollbacks | No violation |

### Findings

| Finding | Found by | Outcome |
| --- | --- | --- |
| A copy of a creation answers 409 once its zone is deleted, while the manual promised the original status | The new check | The refusal is deliberate and changes nothing, so the manual and the check now allow exactly the refusals for a deleted zone |
| An import that found its domain locked shared its next transaction with the edits behind it, which got a 500. `b055e2c` has the same code | Errors in a passing run's logs: the client's retry hid it from every check | Fixed, with `WriteQueueTest` |
| With several shards, every API node ended its warm-up in the first round, because the fence refused zone id 0 | The same logs | Fixed. `WarmUpTest` has two shards |
| A copy of a saved rollback answered 404, which means that nothing changed | Reading, while adding rollbacks to the workload | Fixed for existing zones, with a test. Documented for the rollback of a deletion |

Reading the write path, forwarding, the mover, the guard without state reads, confirmation by range, appends through a root, the failover rules and the token scopes found no lost change or wrong value.

### Runs on separate machines

All four had the layout and flags of the [current result](figures-before-1.0.md#runs-of-the-checker), with the checker on a 19th VM of 4 cores, and a fresh deployment.
A loop restarted processes that exited; only brokers with a full disk did. A fault's window ended 2 s after it was undone and its restarted nodes were ready.
The 58 random faults of the second run shared one window.

| Commit | Faults | Moves (killed) | Saved writes | `ISOLATION` p99, ms (edits) | Result |
| --- | --- | --- | --- | --- | --- |
| c8a9e15 | 75 of every kind | 29 (9) | 564,417 | 2,531 (1,883) | No violation; `verify` passed |
| 179a176 | 26 long or combined, then 58 random ones 5 s apart | 34 (13) | 620,972 | 563 (3,838) | The same |
| 7fd1f4a | 16, aimed at the fixes below | 22 (4) | 274,012 | 1,732 (2,234) | The same |
| 8b0b766 | 212, shuffled with seed 1 before the run: 70 of databases, 38 of brokers with etcd, 37 of roots, 28 of API nodes, 28 of builders, 11 of relays | 48 (14) | 1,298,611 | 863 (3,419) | The same. It was the only attempt |

In the first and the last run, the fault log was still empty when the analysis began. That analysis counted every outage as time without a fault, and reported `ISOLATION`
(23.6 and 21.4 s) and nothing else. The table has the result of `--analyze` on the same history with the log. Write the log before the stop file.

The neighbors can all be on one shard, and then show no gap while the other is down for 30 s. The slowest saves therefore come from the `Write` events of all domains.
Each is attributed to the last fault before its first attempt, so the 6.7 s of a partial partition is the end of the preceding pause's stall.

| Finding | Before | After |
| --- | --- | --- |
| A root that has lost all brokers serves old data | The whole fault | 0.7 s, with ae465a4 |
| An edge node with a full disk serves old data | The whole fault, and up to 4 s more | 0.5 s, with fb1bf10; up to 3.2 s in the last run |
| The edge log's leader at 20 IOPS hands over late | 8.1 and 4.3 s | 3.6 s, with fb1bf10. Slow brokers still delayed saves by 5.4 and 8.4 s in the last run |
| Writes are forwarded to an API node that has lost a shard | 6.9 s | 0.4 s, with ffc6cf4 |
| Both API nodes lose power, and then warm up for 8 s | Slowest neighbor 26.9 s | No gain from 0bed99d: 30.1 and 26.9 s. The nodes started 6 s sooner in the first case, but served slowly |
| By reading: 7fd1f4a chose an emptied broker's successor by replica size, which after retention says nothing about the log's end | Could lose acknowledged records | f22a16f compares epochs and offsets. The last run emptied a broker after a power loss of all, but that needed no such election, so only the older code has elected on separate machines |

| Finding left open on 8b0b766 | Evidence |
| --- | --- |
| A standby crashes when it follows a timeline that forked within a record at a segment's end | Both standbys had received up to the boundary 0/B2400000. The new timeline began at 0/B23FF950, but the other standby requested it from 0/B2400000. It logged `there is no contrecord flag at 0/B23FF950` and `PANIC: could not open file "pg_wal/000000080000000000000591"`, the new timeline's first segment. Its restart had 1.8 GB to replay, so the shard waited 13 s for the old primary's copy. It occurred three times, twice after a full disk. **Wrong guess:** the first cost 1.7 s, with little WAL to replay, and was dismissed as harmless |
| A one-way partition of an API node blocks writes beyond its 8 s | The primary ended one session by `idle-in-transaction timeout` after 1.6 s. Writes resumed 14.5 s after the cut, when it logged `unexpected EOF on client connection with an open transaction` for another. That this session held the locks is an inference |
| A builder that paused 7 s after all brokers were ready kept its partitions | The other builder got them after 7 s instead of 1.2 s. The cause is unknown |
| Moves slow down as the run continues | 128 partitions took about 20 s at first and up to 143 s after 40 minutes; `changes` was the largest table. The checker allows 180 s, so a longer run at this rate will probably fail `RECOVERY` |
| Log noise | An import on a full disk logs `Unexpected failure of a request`. While a shard is down, Guava's caches write stack traces that are not JSON |

### Review of changed tests

| Changed test | Verdict |
| --- | --- |
| `DamagedWalTest`, `DatabaseElectionTest`, `ServerFailoverTest` | As strict about data: every test still ends with all saved edits served, and every class with `verify`. Some no longer name the winner of the election, which the new rules leave open. `assertNoPromotion` forces an election, so it tests the decision and not the detection |
| Edits after a damaged record that no standby has replayed | Now expected not to be saved, which follows from `remote_apply`, and asserted for 2 s |
| The Python tests of the guard | Removed with the code that they tested |
| `CompleteOwner` in the builder simulation | Weaker, as the contract is: an activation no longer waits for rebuilds or later imports. It still fails for an earlier import |
| `FairnessTest`, 80 bursts instead of 20 | As strict: 20 now fit into one batch, which would test nothing |
| `ZoneFileParserTest`, two TTLs | They follow documented changes of the parser |
| `BuilderTest`, the lagging standby | As strict: builders can read only the paused standby, and the lagging reads are still asserted |
| `ZoneDatabaseTest` | Weaker, as the contract is: a node may list fewer or more shards than exist, because shards can be added. A wrong order, a missing first shard, a shard inserted in the middle and a foreign shard are still refused |
| `ZoneFileTransferTest` | Stricter: it now finds an orphaned row of any generation, not only of the expected one. It sets `--rollback-retention` to zero; `RollbackTest` covers retention |
| `TopicSpecTest` | Both tests of `KafkaTopicsTest` with the same assertions, and a third |
| `OperationsPageTest` | Stricter: one message has new wording, a build must show its times, and three stalls are new |
| `SlowStartTest` | The rules of a cooperative rebalance moved unchanged to `SimulatedGroup`. The test of `needsRebalance` was removed with that method |
| `StateReadCombinerTest`, `WriteBatchEncoderTest` | Removed with their classes |
| `DatabasePartitionTest` | Stricter: two more partitions must replace the primary, and one more must not |
| `WarmUpTest`, `ForwardingTest`, `MachineReplacementTest`, `ReleaseTest`, `RollbackTest`, `WorkQueueTest` | Cases were added and none removed |
| `EdgeStoreTest`, frames in two queues | As strict: both refused frames still follow an uncommitted predecessor |
| `BulkWindowTest` | Follows the longer pause after a large batch, still with exact values |
| `RemoteLogWriterTest` | As strict: the same assertions, and a resent expired entry now blocks the recovery |
| `AppendFailoverTest`, repeated cuts | As strict: it repeats only until a cut has hit the appending root, and every cut must deliver all edits |
| `BuilderHandoverTest`, `StoreTransportTest`, `CommandResult` | Only the setup changed |

## Faults at 10,000 changes/s, and the run on d4e03ba

The checker's 500 writes/s say little about the limits, which are defined at 10,000 changes/s. Both commits below had the layout and command of
[Recovery times](figures-before-1.0.md#recovery-times), with two fresh deployments each. They had two shards, because 3 GB of data and WAL on each node
and a second copy already approach the 8 GiB disks. Faults lasted 10 s on fa76542 and 8 s on d4e03ba. The machines differed, so only large changes mean anything.

| Fault | fa76542, s | d4e03ba, s | Evidence |
| --- | --- | --- | --- |
| Primary: full disk | 12 | 1.5, 2.4 | The standby's `PANIC` at a segment boundary, fixed in 223b082. No log of d4e03ba has it |
| Primary: kill; power loss | 1.1; 1.5 | 1.6; 3.8 | In the last, the standby streamed from the new primary 0.5 s after it had lost the old one. The rest is unexplained |
| Primary: pause | 2.5 | 429 for 5 s | The standby streamed after 1.8 s. The new primary then logged lock timeouts on `domains`; why the backlog took 3 s is unknown |
| Primary: slow disk; cut off from its standbys | 3.3; 3.8 | 3.4; 3.8 | |
| A standby of each shard: pause | 2.5 | Not run | Builders waited for the timeout of their reads |
| Broker: slow disk | 4.8, 5.1 | 1.2 to 3.8 | Appends waited for their timeout on the old leader, fixed in 3bed5f1 |
| Broker: partition; one-way | 4.0; 2.5 | 3.2; 1.2 | c635069 shortened the clients' timeout |
| Broker: kill; pause | 1.6; 1.0 | 3.1; 3.1 | The second kill hit both the active controller and the edge log's leader. The new controller took 1.4 s |
| All databases, from the restart | 33 | 29 | The slowest node replayed 1.95 GB in 27 s, and with 5ab042b 1.04 GB in 18 s. The other shard had a primary after 9 s |
| All API nodes | 25 | 24 | No measurable gain from 6d896e1. The second run also refused writes |
| All brokers | 9 | 20 | In the second, partitions had leaders after 9.5 s, and the backlog took the rest. Whether 7956d01 or c635069 caused this is unknown |
| All builders; all roots | 8; 9 | 9; 8 | |

The history check on d4e03ba had 202 faults, shuffled with seed 2 before the run, and was the only attempt: 65 of databases, 38 of brokers with etcd, 37 of roots,
26 of API nodes, 26 of builders and 10 of relays. It killed 14 of 47 moves. Twice all brokers lost power and one started 3 s late, once with an old disk and once with an empty one.
Each time a builder was paused 25 s after the power loss.

| Finding of 8b0b766 | On d4e03ba |
| --- | --- |
| A standby crashes at a segment boundary | Not seen |
| A one-way partition of an API node blocks writes for 14.6 s | Under 5 s. **Wrong guess:** no session held locks. After a timeout on the healthy node, the checker sent every retry to the node that answered 503. A retry now goes to the next node, so this gain is the client's |
| A paused builder keeps its partitions; a slow broker | Both under 5 s, with 3385b71 and 3bed5f1 |
| Moves slow down | Still open: up to 140 s of the 180 s allowed |

**Open: reconnecting clients overload an API node of 2 cores.** When its peer lost power, the slowest save took 34.3 s, with two failovers of primaries in that time. In a sample of the first 25 s,
381 attempts were saved, 294 lost their TLS handshake, 358 got 429, and 858 went to the stopped node. The three other power losses of an API node took under 3 s, as did a kill on 4 cores at 10,000 changes/s.
The run on 8b0b766 had no such stall. The checker's new retry rule may contribute, because every second attempt of a write now goes to the failed node.

| Mistake in the injection | Effect |
| --- | --- |
| Each database node decided for itself whether it was the primary, 1.2 s apart, and the failover was faster | Two full disks at 10,000 changes/s. Both nodes became donors, and writes waited 30 s for a copy. This hid one slow broker |
| A power loss also ended that machine's schedule of faults | Five of 207 planned faults, and the standby's pause above, did not happen |
| On fa76542 the logs were on the disks that lost power | The databases' logs of the earlier faults were lost |

| Changed test | Verdict |
| --- | --- |
| `BrokerRecoveryTest`, instead of `EmptiedBrokerTest` | Stricter: two cases with an old disk, and all replicas must return to the in-sync set |
| `DegradedBrokerTest` | As strict: one log message has new wording |
| `ServerFailoverTest`, `NodeCrashTest`, `EdgeStoreTest`, `StoreClientTest` | Cases were added and none removed |
| `SimulatedGroup` | The assertion about member indexes was removed with them |
| The checker's `Tasks`, which now start in order | As strict: the scheduled times, limits and checks are unchanged |

## Zone images and import jobs

### What the checker lacked

| Gap | Options | Choice |
| --- | --- | --- |
| Each name of a large zone could lag an import on its own | A bound for each name; or one for each node | One for each node and domain. The lowest version that explains any read bounds the later reads of all names |
| A held zone serves an earlier version than its node reports | Trust the `delayed` flag; or derive when a hold is possible | Derived: only before an import or rollback that needs an image. An import that differs in few names may not be held. Over 50,000 pending names would be a false violation, and the workload stays far below that |
| Forty sampled names miss most of a half-applied import | Record all keys; or their hash | A sum of hashes. The model hashes each file once, and only the edited names for each version |
| Only the product knows when a job began | Trust `start_version`; or bound it | Bounded from both sides by what clients saw. Otherwise a product that keeps nothing could report `version - 1` |
| Two imports with unknown outcomes have the same `changes` row | Send a valid second import; or a malformed one | Malformed: 409 during a job, and it can never be saved. The versions of committed jobs must not overlap either |
| A step can last a few milliseconds | Hooks in the product; or polling | Polling `import_jobs` and the image directories every 2 ms. A signal can still arrive one step late |

### Runs

One machine of 32 cores, shared with other clusters and builds, so no timing means much. Each had TLS, standbys, three brokers, two API nodes, two builders, three roots, two relays,
`--rate 100 --read-rate 100 --burst 300`, and a giant of 30,000 names (40,000 for seed 201, 100,000 without faults). All faults were aimed at steps. `verify` passed after seeds 201, 203, 204 and 205.

| Seed | Load average | Faults | Saved writes | Result |
| --- | --- | --- | --- | --- |
| 1 | About 35 | None, for 40 s | 7,805 | `EXACT`, `MONOTONIC`: finding 1 |
| 201 | 45 to 75 | 11: 8 pauses, a kill, a cancellation, an image loss. Before the jobs were merged, and with the fix of finding 1 | 43,239 | `IN_SYNC` 3 times: finding 2. That history cannot be analyzed again, because it lacks the API node of each reply |
| 202 | 45 to 65 | 15: 12 kills, 2 image deletions, a block | Unknown | **No import committed after the last fault**: finding 3. The checker was then killed by mistake, so nothing was analyzed. |
| 203 | 30 to 50 | 18: 12 kills, 3 cancellations, 2 image losses, a block | 80,825, with 307 reads of a held zone | `EXACT`, `ATOMIC`: finding 4. The same history has no violation with the corrected model |
| 204 | About 25 | 19: 14 pauses, 4 cancellations, a block; two shards and 21 moves, 7 of them killed | 52,970, with 282 such reads | `EXACT`: finding 4 again, and no violation with the corrected model |
| 205 | 100 to 200 | 6: 3 image deletions during the distribution, 3 blocks. With the fix of finding 3 | 32,844 | No violation. Roots dropped 3 deleted files |

| Finding | Cause | Outcome |
| --- | --- | --- |
| 1. Serials that no version has, in domains of several zones | `update_zone_settings` raised the serial by the versions of the sibling zones too | The product was wrong. Migration V27_1 fixes it |
| 2. A zone was `in_sync`, and a root that had just resumed served an older version | A zone's body does not count unreachable nodes, so the checker reads a change's status before and after it. Those went to any API node. In the same 20 ms another reply still counted one unreachable node, so the API nodes probably disagreed | The checker now sends all three to one node. This is an inference; it did not recur in three later pauses of roots |
| 3. A job stayed `distributing`, and its zone refused imports | The only copy of a staged image was deleted on a running root. The root still had it mapped and reported it, but could not open it for its peers. The builder waits without a bound until half of the nodes have an image | The product was wrong. With f6621d59 the root drops such a file |
| 4. A rollback discarded a later edit of a setting that the import had not changed | A rollback restores every setting that the file set, also to the value that it had. The manual said "changed". It takes an identical import, an edit and a rollback | The model and the manual now say "set", which is as exact |

Not run: network faults, separate machines, a packed giant, and the faults that are not aimed. The runs drew 47 of the 74 combinations of fault, role and step.
