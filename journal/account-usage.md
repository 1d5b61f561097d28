# Account usage, quotas and rates

## Problem

An account needs limits on zones, records and requests a second, across API nodes and shards. An edit is two round trips, shared
with its batch, and touches only its domain's rows. Accounting may add neither a round trip nor a row that two domains share. One account can
have millions of zones, a zone 60M records, and no earlier release counted records.

## Counting

Each zone row has `record_count`. An edit already updates that row and has read the RRsets that it replaces, so this is free. The question was the sum.

Measured with a throwaway driver: one `GroupCommitWriter`, one PostgreSQL without standbys, 10,000 single edits a second to 20,000 zones of 1,000
accounts, four interleaved rounds of 40,000 edits. The figures are the backends' CPU time from `/proc/PID/schedstat`. Eight other builds shared the machine,
so only differences within a series mean anything, and about 5 µs is noise. Every edit adds a name, which is the worst case.

| Option | Write, µs per edit | Fold, µs | WAL, bytes | Verdict |
| --- | --- | --- | --- | --- |
| A counter row for each account | | | | Not built: it would serialize an account's commits, each of which waits for a standby |
| `sum(record_count)` on demand | | | | 246 ms for an account of 1M zones, against 1 to 2 ms from the ledger |
| A trigger appends one delta row for each zone (commit 9d353800) | 73 to 98, against 55 to 67 without | 6 to 8 | +400 | A third more for the main job |
| **One row of arrays for each transaction** | 66 to 76, against 69 to 72 without | 7 to 8 | +160 | Chosen |

I had guessed 10 µs for the trigger; with its two indexes it was 20. An edit that keeps its record count appends nothing, and showed no difference in the first series.
The fold's cost is its upsert of one row for each account and partition. The partition is in the key so that a shard can ignore the rows of a move in progress.

Triggers remain for creations, deletions, imports and recounts. They make moves and restores right without a line in either: the ledger is derived from the shard's
own `zones`. Their rows are indexed by account, because a restore can add millions at once. Both ledger tables are scanned from a transaction id
cursor, so that the dead rows behind a backup's snapshot do not slow down edits.

## Data without counts

A migration that counted 60M records would block writers, and old API nodes would spoil its result during a rolling upgrade. So a zone may have a
`recount_token`. Edits keep adding to the wrong count; `RecordCounter` finds the error in one snapshot and subtracts it later, if the token is unchanged. A trigger gives a new token to each zone that an old
node writes. Old backups and rollback points need nothing else. A restore must ignore these two columns when it looks for altered zones, or it rebuilds them all.

| Rough timing, one run | Result |
| --- | --- |
| Migration that locks `zones`, 3M zones | 32 ms |
| Initial sums, which block no writer but delay the first new node's start; 400,000 accounts | 20 s |
| Counting those zones without pauses | 141 s. A node works half of the time, so expect about 50 minutes for 30M zones on one shard |
| Counting one packed zone of 60M records beside edits | 12 s, and exact after 2,685 concurrent edits |

30M zones were not run.

## Enforcing

Cached usage alone lets a client that alternates between nodes pass a small quota by a second's writes. So a transaction reads its shard's usage in the round trip
that takes its locks. That costs 35 to 45 µs for each edit if all 1,000 accounts need it, and is skipped for an account with over 1M records to spare, as under the defaults.
Other shards are polled. Growth that this node has admitted since a reading began is added to it, so that its concurrent transactions cannot each spend the same room.
This can count a write twice, so a refusal is repeated once with new readings. `docs/accounts.md` has the resulting bound.

An advisory lock for each account would be exact on one shard, but it is the contended row again.

The first version returned refusals inside a `CompletionException`. The owner of a forwarded write then reported an unknown outcome; `ForwardingTest` caught it.

## Rates

Dividing a rate by the number of nodes fails a client that uses one node. Instead each node has the whole bucket, and deducts what the others report with `NOTIFY` on shard 0,
which credentials need anyway and which works without `--api-peers`. A node reports an account only after 1% of a second's allowance, so the default rate causes almost no traffic.
`RequestRateLimiterTest` simulates floods on four nodes: in 20 s they admit 20 to 24 seconds' requests.
