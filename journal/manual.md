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

A script resolved every link and anchor in the repository. The quick start's commands and the HTTP example ran on a `--small` cluster. A model wrote the text.

## The second reading

A second model compared each old page with the manual, and ran the manual's commands. The manual grew to about 28,000 words.

**The structure had assumed too much of the code.** `openapi.yaml` has the members, but few causes of an error. The classes that the table names have their constants, but an operator does not read them. These facts were in no page, and are back:

| Kind | Examples |
| --- | --- |
| Errors | The causes of each HTTP status, RFC 2136 response, Cloudflare code, refused revert and DNS error |
| Rules for clients | What a restricted credential cannot do; `If-Match` of a future version; default TTLs and other providers' syntax; a job's states; the parameters of a database URL |
| Promises | A restore reuses no zone id; N writes get N versions; no write is forwarded twice; a clock step hastens no expiry; the target for a burst |
| Admitted limits | A signed query or transfer can be replayed; a saved write can get 503 beside unread replies; `verify` skips a `delayed` zone; the disk reserve's limit on ext4; the 30, 31 and 34 s of the worst faults |
| An upgrade step | The protection against an old etcd disk needs all three agents |

The trials used a `--small` cluster, and a generated one with TLS on six addresses of the test network. They covered the commands of the users' pages, with BIND as primary and as secondary; backup and restore, also into a new cluster; a lost shard, a lost edge log and a fork; added shards; and drain, retirement, `--replace`, a forced promotion, the roots' log and a start without the origin. No product fault appeared, but the pages had these gaps:

| Trial | Finding |
| --- | --- |
| `--replace` | The new machine waited for three minutes. Copying the directories as root had made the running agents' directories root's, so they could confirm nothing. It continued within seconds of a `chown`. Only the first copy had that step |
| All hosts on one loopback interface | etcd formed no quorum and logged nothing. With one network namespace for each host it did. The likely cause, which was not traced, is that etcd checks a peer's source address against its certificate |
| `sites drain relay-1` | 404: relays are named `edge-N` |
| `verify` after `sites retire` | Exits with 2 while the relay is in the host list |
| The ALIAS example | SERVFAIL, because it set no resolver |
| The secondary zone's example | Created a `pending` zone, which is not served |
| `/keys?name=&min_sequence=`, as printed | 400 |
| `accept-history` | The edge switched 5 s after the command had returned, probably at the failed domain's next retry |
| A restore into a new deployment | Needs the old encryption key, which the procedure did not say |
| The figure "60,500; 3.1x, with 32,000 on one shard" | The ratio is 100,000 to 32,000, from another benchmark |

Not run: systemd and the `useradd` steps, an upgrade, external Kafka and PostgreSQL, three sites, a KSK rollover, certbot and OpenTofu, and the commands of `benchmarks` and `testing`. Every flag, metric and class that the manual names exists. Its limits and timeouts were compared with the named constants of `api`, `core`, `runtime`, `failover`, the edge's DNS and replication, moves and backups: none differed, and four limits were missing. Numbers that are computed, or that belong to the builder, Kafka or PostgreSQL, were taken from the old pages.
