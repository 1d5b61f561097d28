# Leftovers before release 1.0.0

## Problem

All three releases were called 0.1.0, and any of them could be upgraded under load. That kept fallbacks for old programs, a known issue and flags from past experiments.
Two classes had about 600 lines and several jobs each, and the demo, which had no test, showed neither images nor DNSSEC.

## Old programs

An upgrade under load now begins at `9b5ac332`. Earlier releases go through it, or stop the cluster. The candidates came from a search of comments for old releases, and of the code for names without a use,
so a fallback without a comment may remain.

| Deleted | Served |
| --- | --- |
| The short `MemberStatus`, and an assignment without a partition count | Builders of `b055e2c`. Members are not static, so a stopped builder's stored subscription reaches no new leader |
| A read reply without the checksum of its required head | Roots before `9b5ac332` |
| The known issue [operator-24](bug-operator-24-outdated-plans.md) and its test | API nodes of `f822414` |
| `ImageDirectory.getTotalBytes`, `RecordIdQuery.selectNames` | Nothing |

| Kept | Why |
| --- | --- |
| `OpenSweep`, `OpenSplitBuild`, `ZoneUndoLog` and the undo key range | They are in stored states and logs. Their only remaining code finds a half-rewritten zone and deletes its undo keys |
| `FormatUpgrade`, legacy generation ids, barriers with only a nonce, the `incomplete-data` marker, request fingerprints without a checksum | Stored by earlier releases, or in their backups |
| The failover rules for a node without a claim, and the separate ancestry key | The etcd records of `f822414` have no claims |
| `UNIMPLEMENTED` from witnesses and patch peers, frames without verdicts, plain TSIG secrets, usage triggers, synchronous import replies | Nodes of `9b5ac332` run beside new ones during the upgrade |

Expected: much dead code from sweeps and split builds. The change to images had already deleted it. There was no deprecated flag alias either.

## Flags

| Decision | Flags | Why |
| --- | --- | --- |
| Constants | `--workers`, `--bulk-workers`, `--group-interval-millis`, `--append-interval-millis`, `--warm-up-timeout` | No test, reproducer or procedure set them. The thread counts follow the cores, and `--commit-interval` remains for trading latency against CPU time |
| Hidden | `--image-threshold`, `--max-batch-names`, `--max-queue-mib`, `--audit-interval-seconds`, `--packed-import-records`, `--import-staging-timeout`, `--forward-rate`, `--dnssec-check-interval` | Tests and reproducers need them to reach a limit quickly |
| Kept | Memory, disk, bandwidth, retention, `--import-threads`, `--dns-threads`, `--max-children`, audit and digest rates, DNSSEC waits | They depend on the operator's machines or policy |

The cost: a node whose configuration has a deleted flag does not start. The changelog has the step.

## Cycles

`jdeps -verbose:class` gave the dependencies between classes and packages.

| Cycle | Result |
| --- | --- |
| `cli` and `cli.demo` | Removed: the parser settings are in `cli.parser` |
| `CloudflareRoutes` and `CloudflareZones` | Already removed by `c8d30cd0`. A second one, through `DnsRecord`, is now removed too |
| `edge.bound` and `edge.replication` | Removed: `EdgeCommand` registers the gauge |
| `core.model` and `core.rdata` | Removed: `RecordTypes` is in `core.model` |
| Ten packages of `api`, thirteen of `zonedb`, and `builder` with `audit` and `staging` | Remain. Each needs several moves through the write path, or many members made public |

A search for runs of six equal lines lists 544 pairs, of which 480 share only their shape. Of the 11 literal ones in main code among its first 200, one was merged: the arguments of `import-status` and `cancel-import`.
The others are option declarations, constructor calls or a few lines around different logic.

## Splits

| Class | Lines before, after | New classes |
| --- | --- | --- |
| `ClusterMonitor` | 633, 343 | `RootSelector`, `SyncTracker`, `ReportedHead`. They share the monitor's lock, because separate locks would change which states a reader can see |
| `ReplicaSnapshot` | 564, 321 | `StoredKeys`, `SnapshotLists`, `SnapshotHashes` |

No test's assertion changed. The speed of reads was not measured again; a stored read has one more field access.

## Demo

The rewrite's upload withholds its end until the import's job exists and the edit is saved, so the two overlap on any machine. One client for each edge node queries random names in sequence,
and the demo fails on an old answer after a new one, or on any other answer. dnsjava validates the chain from the API's DS record to an answer.

One run of the default cluster on two cores of a busy machine took 110 s: 54 s to start, and 5 s for the two new steps up to the import's commit and the first signatures.
Three runs of `demo --small` on two cores took 40 to 55 s.
`DemoTest` runs the steps with 21,000 records on the shared cluster. It does not cover the command's start, `verify` and stop.
