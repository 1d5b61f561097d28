# Research behind the design

The figures here are second-hand: they come from the survey and the feasibility measurements made before the project
began. Figures that we measured on the product are in the other entries.

## What others do

| System | Finding | What we took from it |
| --- | --- | --- |
| Cloudflare's zone builder, 2022 | One record in a 1M-record zone builds in 6 to 8 ms; the full build takes 34 s. A rename once left the old key behind, and two schedulers needed a lock | A change lists old and new names. One queue entry for each domain |
| The same, 2026 (known through summaries) | Five scopes, two planning passes, median 3.3 s to the store. The largest zones are never built in full, which gives up byte equality | Keep the scopes and the second pass. Rebuild giants exactly, as resumable sweeps |
| Quicksilver | One ordered log at the root and a tree without consensus below it; p99 256 ms to over 300 sites | One edge log, deterministic apply, relays |
| DynamoDB's DNS outage, October 2025 | A delayed writer checked freshness once, then overwrote a newer plan | The check is part of the store's write |
| dnsrocks | Reversed labels let one seek prove that a name is absent | Canonical key order; empty non-terminals are not stored |
| BIND and Knot beside a 5M-record reload | p99 of 18 s and 3.8 s for other zones | Bulk work gets its own lane and small batches |

## What the components allow

| Measurement | Result | Consequence |
| --- | --- | --- |
| PostgreSQL, one hot zone | 565 to 1,034 single transactions a second; 21,600 changes a second in batches | Group commit |
| Ordered scan of randomly inserted rows | 0.41M rows a second on one stream | Imports load in key order; sweeps scan ranges in parallel |
| Kafka acknowledgement | 1.7 ms; 26 ms or more with fsync, growing with the partition count | No fsync on the change log, which the outbox backs. One edge-log partition |
| Kafka's default failure timeouts | 9 to 46 s | Timeouts of about 2 s |
| RocksDB writes | 1.5M sorted keys a second; 0.2M random | Sweeps write in key order |

## Options rejected on paper

- **Settings compiled into name keys.** A flip would rewrite 60M keys, and no planner can shrink that.
- **"Newer version wins" as the guard.** Wrong for diffs: after a, b, a, a stale diff is empty and leaves b.
- **Offsets held until a giant build ends.** Ten minutes at 920 events a second would be replayed after a crash.
- **A second copy of a giant at the edge, switched at the end.** Atomic, but it doubles the space on 300 sites and
  rewrites names that did not change.
- **Kafka transactions or share groups.** The sink is outside Kafka, and share groups have no key affinity for merging.
