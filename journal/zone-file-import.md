# Importing and exporting zone files

Unless a section says otherwise, times are single runs on a shared 32-core machine whose load average was 45 to 160. They show that
the code works at size, and they cannot rank small changes.

## Parser

dnsjava's `Master` reads one stream and so cannot be split. We cut the file between entries with our
own tokenizer, and use dnsjava only for names and RDATA. The reader tracks `$ORIGIN` and `$TTL`. A
chunk waits for its predecessor only if it inherits an owner or a TTL. A test mutates a file 1,000
times and requires the same records or the same error for any chunk size.

Wrong guesses about dnsjava 3.7.1: it prints some TXT strings without quotes, refuses LOC coordinates
without seconds (line 88 of dnspython's example zone), and accepts wire data that BIND refuses. Loading
random accepted RDATA into `named-checkzone` found DS digests of the wrong length, empty keys and the
obsolete MD and MF, which are now refused. Its other findings remain: malformed data of types that
dnsjava does not decode, and of NSEC, NSEC3, NAPTR, APL, X25 and several historic types.

An empty upload first deleted every record. It is now an error, because a failed download leaves one.

## Sort

| Version | 6M records: sort, load | Profile |
| --- | --- | --- |
| `List.sort`, Guava's `mergeSorted`, 8 threads, 8 MiB chunks | 4.9 s, 6.5 s; 3.6 s, 6.7 s | Sorting was 58% of parser samples and merging 58% of the loader's; 275 ZGC allocation stalls in a 10M import |
| Sorting 5-byte digits as longs, a tree of losers, 4 threads, 4 MiB chunks | 4.6 s, 6.3 s | Not profiled again |

The second takes about the same time on half of the threads. The noise hid the gain of each change.

100M records took 176 s (sort 49 s, load 127 s) and 1.72 GB of spill space, with a 2 GiB heap. In 25
thread dumps during a load, the merging thread never waited for PostgreSQL, so that one thread is the
limit. The next section lifts it.

## Parallel load

A 204 MB file of 6M unsorted records, whose last name has a conflict so that everything is loaded and no
sweep follows; default local cluster, warm JVM. The machine was shared, so only versions that alternated
on two API nodes are comparable. CPU is the API process's.

| Change | Before | After | Machine |
| --- | --- | --- | --- |
| Four merge threads, over key ranges from a sparse index of each run | Load 8.9, 5.9, 4.8 s | 6.8, 4.8, 3.4 s; about the same CPU | Busy |
| A run is one array, not two objects for each record | 23.8 to 33.3 CPU s | 13.9 to 22.9 CPU s | Busy, not alternated |
| The heartbeat's row lock is taken after COPY, not before | Load 2.9, 2.4, 2.3 s | 1.5, 1.4, 1.4 s | Quiet |

All three together took 3.5, 2.9 and 2.9 s on the quiet machine, and 5.5 to 5.9 s on the busy one.

Wrong guess: that the merge was the only limit. With four mergers, `pg_stat_activity` showed a batch in
progress in almost every sample: the row lock serialized whole batches, round trips included.
ZGC's young workers were 18% of the CPU samples before runs became arrays.

## Commit latency during an import

pgbench inserted 500 rows/s on the primary, with a synchronous standby. We suspected GC, but a profiled
import logged no allocation stall, and the delay showed in pgbench, which uses no API node. The wait event `WALInitSync`
led to the cause: a new WAL segment is filled with zeros and synced while commits wait. Writing and syncing
16 MiB took 35 ms on this disk, and 2 MiB 5 to 7 ms. With `wal_keep_size` at 2 GB, a young cluster recycles none.

| Commit p99 during the load, quiet machine, three runs | Overlapping batches | One batch at a time |
| --- | --- | --- |
| 16 MiB segments | 31, 32, 43 ms | 27 ms (one run) |
| 2 MiB segments | 11, 9, 15 ms | 15, 8, 8 ms |

While the file was only being sorted, p99 was 2 to 9 ms with 2 MiB segments. Overlapping batches stay: they
cost about 2 ms at p99 and shorten the load by 40%. On a busy machine 2 MiB segments gave 19 to 34 ms. The effect on
latency as far as the edge was not measured, and neither were checkpoints, which 6M records do not trigger.

## Export

The first version held its snapshot until the client had read everything, with a minimum rate. Any
customer could thus delay vacuum on the primary for 90 s at a time. Pages that the client is not ready
for then went to the spill space. That snapshot still lasted as long as formatting did, 8 s for 6M records,
and AXFR still held one at the client's pace.

No later snapshot can show the first one's values, so a series of short snapshots must end at the last
version instead. Each reads the names in `changes` that lie behind the cursor again, and writes them as a
sorted patch; sending merges the scan with the patches. The cost is that nothing can be sent until the
scan ends: for 6M records, the first byte came after 4.1 and 4.6 s of 8.6 and 8.8 s, beside the zone's first sweep.

## Deep names

Importing names of 81 labels took 14 to 44 s for 500,000, against 2 s for other shapes. We suspected the radix sort's common
prefixes. The profile showed 78% in dnsjava's `Name.toWire`, which builds a suffix for each label and finds each of the suffix's labels
from the start. With `toWireCanonical`, the upload of 200,000 such names went from 16.4 to 1.6 s, and that of 24-label names from
2.1 to 1.0 s; single-label names take 0.4 s. AXFR still encodes with `toWire`, and was not timed.

## Public Cloudflare exports

We read four complete exports of 2016 to 2018 and excerpts of newer ones, and sent a reduction of each distinct form to both import
endpoints. The files have no licence, so none is a test input.

| Form | Result |
| --- | --- |
| Both SOA owners, both spellings of the placeholder nameserver, `\;` in text, comments before `cf_tags` | Imported |
| `cf-proxied:true` | A warning, or a refusal by `dns_records/import` |
| A stray word `Array` after a quoted TXT string, in one file | A second string, with the warning about unquoted text |
| A CNAME at the apex, or beside MX records | Refused with its line. Skipping the record would silently take a site offline, and serving it needs a resolver |
