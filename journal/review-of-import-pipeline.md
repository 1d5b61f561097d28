# Review of the import pipeline and the prefill

A model that wrote none of this code read it against its promises and staged the cases below. It covers the
[import pipeline](import-pipeline.md), the staged revert, the cap on staged bytes, the [prefill](fill-speed.md) and the fairness of stagers and groups.

## Findings

All three are fixed. Each test is in `ImportJobTest`, and failed before its fix.

| Defect | Effect | Fix | Test |
| --- | --- | --- | --- |
| The switch took every write with a job for an import that keeps edits. A staged revert has a job, but discards them | Its history entry omitted the edits after its comparison. A later revert across it restored wrong records. IXFR and exports read the same entry | Ask whether the job keeps edits | `recordsTheEditsThatAStagedRevertDiscards` |
| A revert waited for its image after its client had disconnected | Its job refused the zone's imports and rollbacks with 409 for the whole staging | `awaitImage` checks the client | `endsTheJobOfARevertWhoseClientDisconnects` |
| `--max-staged-mib` counted only packed imports, from 100,000 records on, but images start at 20,000 | 99,000 records of 60 kB could stage 6 GB for each zone, uncounted | Count from 20,000 records | `boundsTheStagedBytesOfImportsThatAreNotPacked` |

The first needs a revert across a large import, with few enough differences to list, and an edit during its copy. On a busy zone that edit is the usual case.

## Staged without a finding

**Parser.** The existing test compared single entries. `fileEqualsThatOfTheGeneralParser` now compares 3,000 random files, valid or not: inherited owners and TTLs,
directives, the three line breaks and chunk ends. Records, warnings, errors and line numbers are equal.

The other cases ran once each, on a `--small` cluster with two API nodes, two builders, two standbys and one edge node, before the fixes above.

**Sealed ranges.** Each import had 1.5M records of five types, beside continuous edits of the zone. The fault came after the first seal, while the job was loading.
Afterward the export equalled the expected file with the saved edits, and `verify` found no difference.

| Fault | Outcome |
| --- | --- |
| Both builders killed, one restarted | Committed with its image |
| Cancellation | 409; the old records stay |
| API node killed or paused; the same key sent to the other | Committed with its image |
| Primary killed | Committed with its image |

**Compressed segments.** That zone was moved to another shard, edited, backed up, replaced by an import, reverted and restored. Its export was the same after the revert and after the restore.

**Prefill.** An empty store was filled with 200,000 zones and that large one, beside edits and deletions. In the first run a rebalance was copying. In the second, a partition switched shards during the prefill,
and a builder was killed. Right after the first DNS answer, none of 20,000 sampled zones was missing in either run. None of 6,344 deleted zones was served, all 9,614 edits were, and `verify` found no difference.

## Only read

- Segments of earlier releases have the same encoding and start with 0, which no Zstandard frame does. AXFR of packed names was not run.
- A deposed primary cannot supply a page that lacks sealed rows: the scan's reads are confirmed, and fenced against moves. Batches that a forced promotion loses fail the switch's count.
- The stager queue, the bisection of groups and the backlog limit. No defect was found.

## Left as it is

- Rollbacks and reverts do not count toward `--max-staged-mib`, because their size in bytes is unknown when they start.
- Two imports that reserve at the same moment can both get 429.
- A zone's turn after a successful step has its own flow in the stager queue. If that turn starts a scan, as after a discarded image, it does not count toward the account's share.
