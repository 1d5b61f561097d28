# Storing giant zones

## Problem

One `rrsets` row for each RRset costs 93 bytes of heap and 59 to 77 bytes of primary key, and COPY
into the indexed table ran at 348,000 rows/s on 8 streams (feasibility runs, random order). A
re-import holds two generations, and a shard has three copies. For 60M records that is over 50 GB on
a 75 GB disk, and the WAL for all of it passes the synchronous standby that every commit waits for.

## Options

Only the last was built. The others were rejected on these figures and on PostgreSQL's lock rules.

| Option | Verdict |
| --- | --- |
| Sorted COPY into `rrsets` | Faster inserts, but the same size. Removal deletes 60M rows |
| A partition for each giant, indexed after the load, removed by DROP | Still 152 bytes a row. Indexing 20M rows took 39 s, in one statement that cannot be paced. DROP takes an exclusive lock that standbys replay, and is not safe for older snapshots |
| Immutable segments under rows that override them | Needs tombstones, and the `has_*` probes must subtract overridden names |
| **Segments from which a write moves its names to rows** | A name is in exactly one table, so probes stay exact and the write path sees only rows |

A segment is at most 1,900 bytes of prefix-coded names, below the TOAST threshold. The sign of the
generation id marks a packed generation, so other zones pay no extra query. Imports under 100,000
records stay rows, which SQL can read.

## Results

Default local cluster on a shared 32-core machine with a load average near 50; one run. Names were 12
random characters; 70% A and 10% each AAAA, CNAME and TXT.

| Measure | Result |
| --- | --- |
| Table and indexes, 106M records | 3.11 GB: 29.4 bytes a record, 72 records a row |
| WAL for 100M records | 3.07 GB |
| Removal of 100M records by two API nodes | 112 s |

The cost: a write to a packed zone makes one more round trip, and the first write to a name makes two
and rewrites a segment. Its latency was not measured by itself. Nothing packs rows again except
another import. Removal leaves reusable pages, not free disk, because truncation by vacuum takes an
exclusive lock.
