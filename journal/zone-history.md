# Zone history and revert

## Problem

Nobody could see who changed a record or undo an edit, and IXFR had no differences to send. `changes` lists names without values, for a day.
The history must be written in the write's transaction, last 7 days, expire by partition, and cost an edit under a tenth.

## Storage

An edit wrote about 1,040 bytes of WAL, so the budget was about 100.

| Option | WAL in the write | Verdict |
| --- | --- | --- |
| A row per write in a partitioned table, with an index | About 220 bytes, counted from the record sizes and not built | Twice the budget. A missing partition, or DDL on one, would also fail or block writes |
| A row per transaction | Not built | A move needs rows of one logical partition, and a transaction has few writes for each of the 256 |
| Keep `changes` for 7 days, with the values | 47 bytes | Seven times the rows and three indexes, and no expiry by partition |
| **The values in `changes`, archived as blocks when that row expires** | 47 bytes | Chosen |

- Changes expire one transaction at a time, so a block made of only the expiring rows would have one entry. The first row of a domain to expire takes up to 255 later ones with it.
  The statement that deletes also archives, so no cursor or lease can lose a row.
- The partitions are a ring of eight plain tables. Native partitions come and go, but a move scans tables by page and puts statement triggers on each, and a restore loads them by name.
  A table is truncated only if its content has expired, so a changed retention or a clock step delays expiry and loses nothing.
- The history is keyed by domain, whose versions are consecutive apart from `undone_versions`. A missing number therefore proves a gap, without a pointer in each entry.
- The first format had 56 bytes in the write and 77 in the archive. Packing the credential's hexadecimal id gave 47 in the write. That, a one-byte length and omitting a repeated actor gave 50 in the archive; these were not measured apart.

## Cost

`scripts/HistoryCost.java`: 64 writes in flight to random zones, 4 names each, one PostgreSQL 15 without autovacuum, after a warm-up of the same size and a checkpoint.
"Without" is the same build with three classes patched: no `putDetails`, no `details` column in the insert, and a plain `DELETE` for expiry. Each pair ran at the same time,
on a machine with a load of 10 to 30, so the CPU times are rough; WAL bytes repeat within 2. CPU time is that of the JVM plus PostgreSQL.

| Zones, edits, RDATA bytes | Write WAL, without / with | Expiry WAL | Write CPU, µs | Expiry CPU, µs |
| --- | --- | --- | --- | --- |
| 10,000, 100,000, 4 | 1,040 / 1,086 | 62 / 136 | 140 / 143 | 2.5 / 18 |
| The same | 1,040 / 1,088 | 62 / 135 | 169 / 177 | 2.8 / 19 |
| The same | 1,039 / 1,087 | 63 / 135 | 148 / 150 | 2.5 / 17 |
| 1,000, 100,000, 4 | 901 / 950 | 62 / 86 | 125 / 128 | 2.3 / 16 |
| 40,000, 40,000, 4 | 1,577 / 1,617 | 67 / 321 | 185 / 182 | 3.3 / 31 |
| 10,000, 100,000, 100 | 1,173 / 1,418 | 62 / 308 | 147 / 151 | 2.4 / 21 |

The write of an address stays well under a tenth. **Two cases miss it:**

- With the archiving a day later, the CPU time of these two components rises by about 13%, and WAL by 11% at ten edits a zone. The archive's CPU time hardly falls with larger blocks,
  so it is per row: one index lookup, two windows and the encoding in SQL. It was not profiled.
- Large values that do not compress are stored before and after, which no encoding avoids. Leaving out `after` would halve that, but a reader would then need the next change of each RRset, or the live zone.

## Revert

- **Concurrent edits.** Computing the difference first and writing it with `If-Match` would starve on a busy zone. The write reads the changes since the preparation under its lock, and undoes those too.
  An import's differences are corrected in the same way, and a rollback's come entirely from that read.
- **Mass deletion** needs the zone's size. The size at the target version is a constant, so a count of at most twice the changed RRsets, before the lock, decides it exactly.
- **Across a large import** the point could be attached as a rollback does, in constant time. That would use it up, and would not tell how much is deleted. So the revert copies it, with the listed changes undone.
  It decides on mass deletion before its switch, not under the lock; what it replaces stays as a rollback point.
- A live zone is copied from many snapshots. Reading the history after each chunk makes every RRset that any of them could have seen changed a known one.
- A rollback or revert proves that its version equals an earlier one, so a later revert can pass an import whose point is gone.

Through HTTP, on a `--small` cluster with a zone of 2M records, at a machine load of 30:

| Request | Time |
| --- | --- |
| One edit; the revert of one edit (200 each) | p50 12 ms, p99 29 ms; p50 20 ms, p99 48 ms |
| A page of 1,000 changes; a name filter over 9,400 | p50 33 ms, p99 100 ms; p50 48 ms |
| Revert of 9,000 edits | 0.47 s |
| Revert of 50,000 RRsets; across an import (both copy the zone, on one thread) | 8.8 s; 6.6 s. The import took 11 to 13 s |

## Open

- A restore hides the changes that it undoes, because a replay must give the restored zone. An audit loses them.
- A change is never split over pages. One whose JSON exceeds an account's share of reply memory should get 429, and need a filter or `since_version`; not tested.
