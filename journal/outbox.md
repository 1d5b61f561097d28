# Outbox and retention

## Problem

A committed change can miss the change log: an API node dies after COMMIT, a product never produces
its event, or Kafka loses an unflushed tail. The reconciler must find every such row within seconds,
at 50,000 changes/s, without doubling the load of a builder that is only slow.

## Options

Only the chosen options were built. The others were rejected by reasoning, not by measurement.

| Question | Option | Verdict |
| --- | --- | --- |
| Which rows are new? | `id > last` | Skips a row whose transaction commits late |
| | A `published` column | A second write of each row, and says nothing about what Kafka later loses |
| | Transaction id below the snapshot's `xmin` | Exact, but one long transaction stops the outbox |
| | Logical decoding | Slots do not survive a failover on PostgreSQL 15 |
| | **The difference of two snapshots** | Exact; one index on an almost sorted column |
| What about a domain that is behind? | Hold the cursor | One failing domain stops all |
| | A list in memory | Unbounded, and lost in a crash |
| | **A backlog table** | Empty in normal operation |
| When to republish? | After a fixed delay | Repeats every event when builders are behind |
| | **When the committed offset passes the end offset seen at the scan** | Exact for a lost event; a fixed low rate covers a stuck offset |
| Retention | Dropping time partitions, as first designed | Every builder lookup by (domain, version) probes each partition, the primary key cannot be unique, and the drop needs an exclusive lock that also stalls standby reads |
| | **Paced deletes in transaction-id order** | Costs WAL and vacuum, off the critical path |

## Traps

- After a failover the new primary may assign transaction ids again that the old one never
  replicated. A snapshot from the old primary would mark them as scanned. Snapshots therefore live
  only as long as their connection, and the stored cursor is safe because its own commit is
  replicated after everything that it covers.
- A cursor that is one snapshot cannot record partial progress, so a long outage would need one
  unbounded scan. Truncating the target snapshot to 500 transaction ids gives a valid cursor too.
- A republished entry waits for the end offset plus one. With the end offset itself, stopped
  builders on an otherwise idle partition would look caught up forever.
