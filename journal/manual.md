# The manual

## Problem

The docs had 50,800 words in 31 pages. Each feature had added a page, rules such as "a restarted node waits for its peers" stood on four of them, and 16 pages had figures of their own, most from old commits. The design pages were lists of cases and tuning constants, from which a reader could not learn the model.

## Options

| Option | Result |
| --- | --- |
| Shorten every sentence | Not tried. The pages were already terse, and that was part of the problem |
| Five pages, one for each part | Rejected. They would have about 5,000 words each, and released migrations name `recovery.md` and `change-log.md` in their messages |
| **One page for each task or model, with the details beside the code** | Chosen: 22 pages and about 24,400 words, by `cat docs/*.md \| wc -w` |

The first draft had 22,700 words, and had cut too much. A second pass over the old pages restored about 1,600 words that a user cannot get elsewhere, such as the Cloudflare operations, the overload thresholds and rare zone file syntax.

## Structure

A fact stays in the manual if a user or operator acts on it, or if the design cannot be understood without it. Flags are in `--help`, request members in `openapi.yaml`, metrics in `/metrics`, tables in the migrations, and tuning constants in their classes.

| Part | Pages |
| --- | --- |
| Start | `quick-start` |
| Using it | `http-api`, `accounts`, `zone-files`, `dns`, `dnssec`, `clients`, `transfers`, `change-log` |
| Operating it | `deployment`, `operations`, `monitoring`, `recovery` |
| Design | `architecture`, `edge-store`, `failover`, `formats`, `testing` |
| Limits | `guarantees`, `limits`, `performance`, `benchmarks` |

## Where each old page went

Every measurement that is not in the table of `performance` went unchanged to [figures-before-1.0.md](figures-before-1.0.md), or was already in the journal.

| Old page | New pages | Left to the code |
| --- | --- | --- |
| `accounts` | `accounts` | Endpoints; the overshoot of each kind of write |
| `alias` | `dns` | Retry and wait times (`TargetCache`, `LookupQueue`) |
| `architecture`, `scopes` | `architecture` | The minimality of each rule (`ScopeMinimalityTest`) |
| `benchmarks` | `benchmarks`; the method in `performance` | Result names; the peers' configuration |
| `builders` | `architecture` | `Lane`, `BuildMode`, `BulkPacer`, `BulkWindow`, `SlowStart` |
| `capacity`, `roofline`, `performance` | `performance`; the extrapolation in `limits` | |
| `change-log` | `change-log`; the outbox in `architecture`; partitions in `operations` | `OutboxReconciler` |
| `cli`, `local-cluster` | `quick-start`, `testing` | The lists of commands and flags |
| `cloudflare-api`, `rfc2136` | `clients` | Filter names |
| `database` | `deployment`, `architecture`, `operations`, `limits` | The tables; `WriteQueue`, `AdmissionControl`, `ForwardingWriter` |
| `deployment` | `deployment`; detection times in `failover` | |
| `dns` | `dns`, `edge-store`; draining in `operations` | `QueryThreadPolicy`, `QueryCache`, `NameTables` |
| `dnssec` | `dnssec` | Each kind of proof (`CompactDenial`) |
| `edge-store` | `edge-store`; the roots' log in `deployment`; sizing in `operations` | `ParentUpstream`, `ParentSelector`; new Javadoc in `DownloadStatistics` |
| `failover` | `failover`, `testing` | The eleven rules, as new Javadoc in `FailoverRules` |
| `formats` | `formats`, for the edge keys | `ReplicaKeys`, `ImageKeys`; new Javadoc in `Frames`, `ImageWriter` and `EdgeStore` |
| `guarantees` | `guarantees`, with every promise unchanged; the checker in `testing` | `FaultKind` |
| `history`, `zone-files` | `zone-files`, `limits`, `architecture` | Reply members |
| `http-api` | `http-api`, `limits` | Endpoints and members |
| `monitoring`, `recovery` | The same | Most metrics |
| `resharding`, `verification` | `operations`, `testing` | The simulation's invariants, which are classes |
| `secondary-zones`, `transfers` | `transfers`, `limits` | |

## Checks

A script resolved every link and anchor in the repository. The quick start's commands and the HTTP example ran on a `--small` cluster. The procedures of `deployment` and `recovery` were not run again. A model wrote the text, and no second reader compared it with the old pages.
