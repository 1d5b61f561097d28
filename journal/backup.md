# Backup and restore

## Problem

The only backup was a `pg_basebackup` of each shard. Its restore needed a shell on every database host, a forced promotion,
`shards accept-map` after a move, and one `accept-history` for each domain that had changed since.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Result |
| --- | --- |
| Script the physical restore | Needs the hosts' disks, which a managed PostgreSQL does not give, and the same shards. The copies of two shards can both miss a moving partition |
| Stop the API nodes and builders, drop the schema, `pg_restore -j` | Probably the fastest load. But no single command can stop nodes on other hosts, a failure leaves neither the old nor the new data, and the change rows hold another server's transaction ids |
| `TRUNCATE` and load in one transaction | An older snapshot of a builder would see empty tables, and writes wait for the whole load |
| `pg_dump`; stage it in temporary tables; replace the domains that differ as an ordinary write | Chosen. Nodes keep running, each shard is atomic, and the target keeps its own partition map |

## Versions

`accept-history` names the edge's exact history token. A restore cannot, because builders still apply earlier changes while it runs.
So a restored domain skips a version above the backup's, the shard's and the edge's. From any of them the builder finds a gap in the history, which
already means "compare every name and discard earlier scans". The token is set too, for a domain that had forked before.

The first plan read the edge's domains from its domain keys. A pending or deleted zone has none, so after the loss of a shard its keys or its
version would have stayed unknown. The store therefore got `ListStates`.

The first plan also compared only history tokens. That misses rows that someone deleted with SQL, a main reason to restore. The
rows are now compared too, before the lock is taken.

## Moves

Each shard's snapshot names the partitions that it owns, and the snapshots are taken again until each partition occurs once. A
restore reads only those rows. A move's `DROP TRIGGER` would queue behind `pg_dump`'s table locks and block writers at each attempt, so
it first waits for an advisory lock that backups share.

## Revocations

The first version restored revoked rows and relied on the Kafka topic. The procedure for a lost edge log empties that topic, which would
have made them valid. They are now left out. A backup also carries the topic's keys, which is why it fails while Kafka is down.

## Measured

`local up --tls --shards 2`, with 1M zones and a zone of 5M records: 20.8M edge keys. The 32-core machine had a load average of 80 to 110 from other
work. One run each, in seconds:

| Command | Start and checks | Stage and compare | Locked | Builds | Total |
| --- | --- | --- | --- | --- | --- |
| `backup`, 330 MB; again beside a move | | | | | 16; 16 |
| `restore` into an empty deployment | 20 | 71 | 45 | 90 | 227 |
| `restore`, the large zone and a small one differ | 10 | 66 | 4 | 4 | 85 |
| `restore` after a move, nothing differs | 8 | 83 | 3 | 0 | 95 |
| 4 zones without TLS: `backup`; `restore` | | | 0.2 | 1 | 3; 7 |

A restore publishes no events: the outbox and the backfill find its changes. The outbox's scan of 500,000 changes in one transaction outlasts its lease, and
the API nodes logged 8 lock timeouts for each shard.

Six backups were taken under edits and imports, five of them during a move. Four were then restored under the same load: 6,730 edits succeeded and none failed,
one of 52 imports got a 503, none of 19,200 SOA answers moved backward, and `verify` found no difference. The first attempt at this test never
reached a restore: its move at `--rate 2` was still copying after five minutes of back-to-back imports.

`Schema` gave an emptied shard 0 a new deployment id and an initial map. It now takes both from the surviving shards. A review found
that this alone let an API node with a mistyped URL adopt an empty database, so only a restore may create a shard that has partitions.

## Not done

- Point-in-time recovery, incremental backups and the restore of a single zone.
- Each shard loads its tables one after another, on one connection.
