# Importing and exporting zone files

All times are single runs on a shared 32-core machine whose load average was 45 to 160. They show that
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
limit. Merging key ranges in parallel would lift it and was not tried.

## Export

The first version held its snapshot until the client had read everything, with a minimum rate. Any
customer could thus delay vacuum on the primary for 90 s at a time. Pages that the client is not ready
for now go to the spill space. The snapshot still lasts as long as formatting does: 8 s for 6M records.
