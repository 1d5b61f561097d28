# Applying the edge log

## Problem

One thread applies the log. It must take 500,000 sorted keys/s from a sweep and 33,000 small zones/s
from a backfill, and its time per bulk frame delays every edit behind that frame.

## Measurements

Throwaway loops over prepared frames, on a shared machine under a load of 30 to 70. CPU time of the
apply thread; a range is two runs. Sweep: 4,000 sorted keys per frame, 26-byte keys and 20-byte
values. Backfill: 250 zones of 16 keys per frame, in random order.

| Step | Sweep, ns per key | Backfill, µs per zone |
| --- | --- | --- |
| RocksDB's write-ahead log on, not synced | 951-956 | not run |
| Write-ahead log off, atomic flush | 767-864 | 38-46 |
| Also without the memtable Bloom filter (not kept) | 590-626 | not run |
| Write-ahead log off, next frame prepared on a second thread | 495-544 | 28 |

- **No write-ahead log.** The edge log already is one, and the start-up barrier hides the older state
  after a crash. The cost is a replay of up to 30 s of log.
- **The memtable filter stays**, although it costs 170 ns per key: most lookups of a DNS query miss
  the memtable. Its gain for queries was not measured by itself.
- **Lookahead** guards a frame against the snapshot plus the states of the one uncommitted frame. It
  helps only when frames are queued, which is when throughput matters. What remains is the memtable
  insert; in a backfill, two thirds of that is the skip-list search.

End to end, one generator thread wrote 20 million keys through one broker to four nodes at 550,000
keys/s on the busy machine, and 10 million through three brokers at 479,000 keys/s on an idle one,
with only eight batches outstanding.

## Encoding the write batch

Beside a rewrite the apply thread was busy for two thirds of the time, and spent half of that preparing frames or waiting for the lookahead. One JNI call for each key was 47 to 55% of the
preparation. `WriteBatchEncoder` builds the batch's bytes in Java, and a test compares them with RocksDB's. In wall-clock profiles, preparation went from 1.15 to 0.75 times the memtable
write; the second profile had heavy steal. The mean apply time went from 0.79 and 0.86 ms to 0.81, so **no gain in latency was shown**. It stays because prepared frames no longer
hold native memory, which removed their clean-up code.

Letting small frames overtake a range that is being written was not built: RocksDB's snapshots would show part of that range, and the giant's own edits must wait anyway.

## SST ingestion

A throwaway loop wrote 2M sorted 23-byte keys into an empty RocksDB with the replica's memtable and filter settings, on
a real disk of a busy machine; two rounds. Times include building the batch or file. "Edit" puts one key of the range
into the memtable first, as edits to the zone do, which forces a flush.

| Method | 4,096 keys: keys/s | p50, ms | 65,536 keys: keys/s | p50, ms |
| --- | --- | --- | --- | --- |
| **`WriteBatch`** | 1,790,000; 1,230,000 | 2.2; 2.6 | 1,440,000; 890,000 | 45; 86 |
| Ingestion | 750,000; 530,000 | 5.3; 7.0 | 2,460,000; 1,850,000 | 27; 35 |
| Ingestion after an edit | 440,000; 380,000 | 9.1; 10.2 | 1,760,000; 1,860,000 | 37; 36 |

At a range's size, ingestion is 2.3 to 4 times slower, because each file is synced and recorded in the manifest. It wins
by about 2 only with batches that would hold up the zone's edits for 30 ms. An ingested file would also be durable ahead of
the cursor in the memtable. It is not used.

## Small reads

A read of one state and one key went through gRPC's thread pool. Running reads of up to 32 lookups on
the event loop took p50 in a tight loop from 0.58-0.68 ms to 0.18-0.21 ms. With 3 ms between reads it
barely moved (1.3 ms, then 1.1-1.3 ms), so the handoff was not the main cost at low rates, as we had
guessed. (The load differed between the two runs.) The first 500 reads of a new process took 4 to 8 ms each.

## DNS reads

dnsperf, four DNS threads, 1,000 queried zones out of 10,000, one warm run of 5 s each on the busy
machine: 111,000 hits/s at 30 µs of CPU each, and 77,000 NXDOMAIN/s at 43 µs. RocksDB's `Get` is half
of both. `bench dns` with the whole node pinned to four cores that other processes also used gave
only 22,000 to 48,000 queries/s. A cache of domain keys and zone metadata in Java could remove about
a third of the time; it was built later (dns-query-cache.md).

## Layout

Edge keys, states and staged fragments share one column family, so a digest is one ordered scan.
Frames for children are in a second RocksDB instance: as a column family they would have added up to
512 MiB to every checkpoint.

With `--cache-megabytes 32`, the serial collector and C1 only, a relay had a proportional set size of
154 MB (189 MB resident) after two million keys. RocksDB's default loader extracts its library once
per process, which shares no pages, so nodes load one cached copy.

## Several threads for a frame of many domains

A backfill of 30M zones on separate machines ran at 20,400 zones/s, with roots up to 16 s behind. Frames are now
split by domain among up to four threads, with RocksDB's `unordered_write`; the cursor is written last.

| Step | Zones/s | Root lag |
| --- | --- | --- |
| Parallel apply (5M zones; other machines, now with TLS) | about 23,000 | under 0.3 s |
| Also one listing thread for each shard, and 8,192 queued builds | 28,000 at first; 26,500 for all 30M | under 0.1 s in samples |

The apply thread is now busy half of the time. An append waits 166 ms in the edge log's queue, on 2-core brokers.

The fuzz test found two faults at once:

- RocksDB passes one per-batch insert hint to both the key and the range-delete skip list in a concurrent insert,
  and the write failed with `TryAgain`. Batches with a range delete now use no hint.
- A clean close lost the last two frames: the flush at shutdown was queued behind another and then cancelled. That is
  safe, like a crash, but `close` now flushes explicitly.
