# Unsigned answers beside Knot

## Problem

Unsigned hits in an image ran at 0.8 of Knot's rate, and misses had not been compared. We suspected the system calls, but they were already batched, and the kernel's 3 to 4 µs a query are about what Knot pays.
`perf` showed the store instead: a hit read RocksDB even if the overlay was empty, and a miss also created a RocksDB iterator and an image cursor with a buffer for each level.

## Options

| Option | Decision |
| --- | --- |
| Cache responses | Not built. It does nothing for random names or for a million uniform ones |
| Remember that an overlay is empty | Not built. One edit would end the gain |
| A Bloom filter of each zone's names and their ancestors | Not built. The apply thread would pay for each key, and hits would still read RocksDB |
| **A sorted copy of a busy zone's stored names** | Built. The apply thread pays one compare-and-set for each zone of a batch |

Loads are paid for by earlier reads, at 4 bytes scanned for each, so a zone that changes often or is too large wastes a bounded share. A load runs on the query thread; we did not time the largest, of 1 MiB.

## Measurements

CPU µs a query of the whole process, user + kernel. One DNS thread, `dnsperf -e -c 4 -q 128`, alternating with Knot 3.2 without modules; two rounds of 2 s, at a load average of about 25 on 32 cores.

| Queries | Before | After | Knot |
| --- | --- | --- | --- |
| Image of 1M names, hits | 6.3+3.8, 6.9+3.6 | 4.2+3.5, 4.3+3.5 | 3.1+3.6, 3.1+3.6 |
| The same, misses | 18.3+3.8, 18.5+3.7 | 5.2+3.5, 6.9+4.1 | 2.9+3.7, 4.0+4.6 |
| 1,000 names, hits | 2.6+3.0, 3.2+3.1 | 2.5+3.8, 2.8+3.9 | 1.4+4.0, 1.2+3.7 |
| The same, misses | 13.3+3.9, 13.5+3.8 | 2.6+3.1, 3.9+3.1 | 1.6+3.3, 1.2+2.9 |
| 20,000 names, misses | 12.1+4.2, 14.0+4.6 | 3.1+3.4, 3.5+3.1 † | 1.2+3.7, 1.2+4.4 |

† A later run, after the limit of a table rose from 256 KiB to 1 MiB. With the first limit, the zone had no table and took 10+4.

**The goal of Knot's rate is missed.** These rounds give 0.7 to 0.9 of it. One `bench dnssec --records 1M --duration 2` at a load average of 70 gave 0.46 to 0.66, because Knot's kernel time varies by a factor of two between runs.
Nothing here was measured on an idle machine, or with many zones.

## What remains

- A REFUSED reply, which reads no zone, takes 1.4 µs of user time: as much as Knot's whole answer from a small zone. The JVM's own threads, mostly the collector, are about a tenth of the process. The rest is spread over decoding, name objects and encoding, with no method above 4%. Matching Knot needs a path that allocates nothing.
- An image read copies, verifies and scans one block for each level, and a miss does so twice.
- An overlay above 1 MiB, or a zone that is written more often than once in eight reads for each of its names, has the cost of "Before".

Two planted bugs failed the tests: no invalidation (`QueryCacheTest`, `NameTablesTest`, `RandomImageHistoryTest`), and a tombstone returned as a value (`RandomImageHistoryTest`).
