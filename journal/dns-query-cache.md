# The cost of a DNS query

## Problem

The target is 100,000 queries/s on four cores during a sweep: 40 µs for a query and the sweep together. A query
took 30 to 55 µs, of which 65% were four RocksDB gets; NXDOMAIN added a seek and a fifth get.

## Method

A root with the default cache of 512 MiB, pinned to 4 of 32 shared cores, whose load average was 35 to 470. It held 200,000
zones and a giant of 5M names, in memory-backed files. The other nodes shared one core. dnsperf needs more than
a core and prints no percentiles, so a throwaway C program on a sixth core sent 2M uniformly random names in an open
loop, and took kernel receive timestamps. CPU is that of the DNS threads, kernel included, at saturation. The same build
varied by up to 40% between minutes.

## Roofline

| Part | µs |
| --- | --- |
| Receiving and sending, from the profile at saturation | 7 |
| The same as a C echo server at 100,000/s, with its wake-ups | 12 to 13 |
| One get of a random key among 5M, all blocks cached | 8 to 9 |
| The same with a 32 MiB block cache | 17 |
| Decoding, resolving and encoding | 1 to 2 |
| **System calls and one get** | **15 to 22** |

A get is a chain of cache misses through the filter's and the index's partitions and one data block. A hit now takes 20 to 27 µs.

## Decisions

- **A Bloom filter of all domain keys.** A negative cache does nothing for random names. The filter only grows, so it is right for
  every later snapshot; older snapshots keep the filter that they had. Guava's filter made 15% of a query's garbage, and was replaced.
- **A cache of what a zone's queries share**, and of no other name. Caching names would need an invalidation for each key of a sweep,
  and would help only hot names. The apply thread pays one hash and one store for a batch's state and for each cached key in it;
  that cost was not measured by itself.
- **A bucket is one immutable array with a sequence number.** The writer empties it before the write, and a reader extends it
  by compare-and-set. Caffeine would add several objects for each entry to every marking cycle. Even so, a full cache
  raised the collector's CPU time from 270 to 400 ms in 5 s.
- **The apex and its wildcard are cached too.** We had forgotten that a sweep sets all of a zone's flags, so in exactly the case of the
  target each hit also read the apex, and each miss the wildcard and its descendants.
- **Seeks for deep names.** In a zone with a wildcard, a query of 100 labels made a get and a seek for each: 2,600 of them a second
  saturated a node.

| Step, CPU µs a query | Zipf zones | Uniform zones | Giant | Giant NXDOMAIN | Uniform zones NXDOMAIN |
| --- | --- | --- | --- | --- | --- |
| Start | 32 | 34 | 30 | 35 | 56 |
| Filter; domain, metadata and serial cached | 19 | 24 | 25 | 28 | 38 |
| Also one socket (dns-udp-socket.md) | 20 | 23 | 22 | 25 | 30 |

During a sweep, caching the apex and wildcard took a hit from 31 µs to 23 to 28, and NXDOMAIN from 72 to 100 µs to 35 to 65.

| Shape, CPU µs a query, one run | Start | End | Main change |
| --- | --- | --- | --- |
| Referral, 1M delegations | 49 | 28 | Cache |
| 24 labels, zone with a cut and a wildcard | 163 | 65 | Seeks |
| 100 random labels, plain zone | 275 | 46 | Filter |
| 100 random labels, zone with a cut and a wildcard | 1,693 | 66 | Seeks |
| RRset of 2,000 records, truncated | 90 | 33 | The encoder copied every record: 76 to 32 |
| Chain of 32 CNAMEs | 441 | 164 | Filter and cache |

Creating, filling and deleting 26 zones a second beside 80,000 queries/s left p99 at 0.7 to 1.3 ms.

## Tests

`QueryCacheTest` and `TombstoneRunsTest` compare cached and direct reads of old and new snapshots during concurrent seeded
writes. Each of these planted bugs failed them:

- The cache: a plain store for the compare-and-set (in one of three seeds, once the test had more keys); no check of the bucket's sequence number;
  that number too low by one; a range delete across zones ignored; no invalidation in a parallel write; no invalidation of the wildcard's descendants.
- The filter: used before it is loaded; the newest one used for an old snapshot.
- Tombstone runs: a put does not shorten the run; a put during the scan is ignored; a run is used by an older snapshot.

## Table options that were not adopted

One thread, 5M compacted keys, variants interleaved; µs for a get, and for a missing get plus a seek.

| Option | 256 MiB cache | 32 MiB cache | Why not |
| --- | --- | --- | --- |
| **Current** | 8.9, 10.8 | 17.5, 20.2 | |
| Hash index in data blocks | 8.3, 10.4 | 18.2, 22.0 | No gain |
| No filter on the last level | 5.6, 9.1 | 14.4, 18.8 | A backfill would read a data block for each new domain's absent state |
| Partitions of 32 KiB | 7.0, 9.0 | 14.5, 17.4 | Each miss of a partition reads eight times as much, in stores far larger than the cache |
| No partitions | 5.8, 9.2 | 12.9, 15.8 | The same, with megabytes |
| No compression | 7.8, 10.1 | 16.9, 18.4 | Twice the size |
| Also `mmap` | 8.2, 9.9 | 10.0, 13.4 | The same, and a read error kills the process |

The costs in the last column are reasoned, not measured, except the size. Huge pages for `malloc` (`glibc.malloc.hugetlb=1`) made a cached get
about 20% faster in two runs, and an uncached one no faster.

## What remains

The get is 60% of a hit during a sweep, and NXDOMAIN then seeks in the memtable and in every level-0 file. Flags that a sweep sets only
when it writes such a record, and a filter of empty non-terminals, would remove most remaining extra reads.
