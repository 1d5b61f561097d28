# Edge-log latency

## Problem

The edge log must be flushed on every append, because a lost tail that some nodes have applied would
fork the store. The research measured 26 ms or more for that, against 2 ms without, on a disk whose
fsync takes 0.3 ms, and did not find the reason.

## Two causes

1. **Queueing.** A broker handles the requests of one connection one after another. The producer's
   default of five requests in flight therefore waits for up to five replication rounds.
2. **Five flushes per append.** `strace` on a broker with `flush.messages=1` shows an fsync of the
   segment, then an msync and an fsync of each of its two index files. Each took 0.15 to 1.3 ms
   although the indexes had not changed. Followers start after the leader, so an append waits for ten.

## Options

A throwaway program: three brokers on one disk, otherwise idle 32-core machine, 200-byte entries at
Poisson times, measured from the scheduled time to a consumer. Three interleaved rounds of 2 s; the
brokers' JIT was still warming up in the first. p50 / p99 in ms.

| Option, 1,000 entries/s | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| One record per entry, five requests in flight | 30.4 / 137 | 25.6 / 47 | 14.8 / 26 |
| Packed, two requests in flight | 12.9 / 23 | 8.2 / 22 | 7.4 / 20 |
| **Packed, one request in flight** | 8.7 / 17 | 6.8 / 18 | 4.4 / 9.0 |
| The same at 100 entries/s | 5.5 / 14 | 3.5 / 11 | 4.4 / 14 |
| Two connections, one request each | 7.8 / 17 | 5.6 / 13 | 5.9 / 11 |
| `preallocate=true` | 7.4 / 112 | 4.9 / 12 | 5.1 / 11 |
| `index.interval.bytes=65536` | 8.6 / 124 | 5.4 / 17 | 5.3 / 13 |
| No `flush.messages`; segment file set to `chattr +S` | 5.3 / 125 | 3.1 / 8.7 | 3.4 / 8.6 |
| No flush at all (unsafe) | 5.8 / 23 | 4.5 / 15 | 2.0 / 10 |

On the busy development machine (load 37 to 47) the first three rows had the same order: p50 25 to
80, 12 to 34 and 8 to 23 ms.

## Decision

One packed request in flight, with `flush.messages=1`: three to four times faster than the default.

- Preallocation, a sparser index and a second connection stayed within the spread between rounds. We
  had expected the sparser index to help; the index files are flushed whether or not they changed.
- `chattr +S` flushes only the segment and saves about 2 ms. Durability would then rest on a file
  attribute that no client can check, and that a replica loses when its directory is created again,
  so it is not used.
- Not built: a Raft log among the roots, which would need one parallel flush, and recovery from a
  lost tail. Both need an answer to a voter that returns with an old disk. The gap to the unsafe row,
  about 2.5 ms, is what the second could gain.

The real writer, in a JVM that had run for only 10 s, took 9.6 / 33 ms to the acknowledgement at
1,000 batches/s on the same machine. That is twice the table's figure. On the busy machine it was 1 ms
faster to 2.5 ms slower than a bare producer; the rest of the gap was not explained.

## Bulk data

Bulk frames share the request with the small frame, behind it. A node applies a frame of 4,000 keys
in about 3 ms, and the next small frame waits for that. The first limit, 256 KiB of compressed bulk
per request, allowed 20,000 keys. It is now 48 bytes of payload per microsecond that the previous
request took, below the apply rate. That change was reasoned, not measured by itself. With it, beside
500,000 keys/s, small batches reached three roots in 26 / 77 ms; alone, in 12 / 37 ms.
