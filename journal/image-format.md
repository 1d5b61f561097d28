# The file format of zone images

## Problem

A prototype recommended a memory-mapped file over SSTs, but had tried only A records and a warm page cache. Its cold reads took 273 KB each from the disk.
The file also arrives in pieces from several peers, and a damaged one must neither crash the JVM nor give a wrong answer.

## Design

- **A tree of 1 KiB blocks, index included,** instead of an index on the heap. Opening a file reads only its manifest and footer, the writer holds 256 KiB for each level, and one
  codec and one checksum cover every byte that a lookup uses. A lookup in 20M names reads four or five blocks.
- **Values are opaque, and share a prefix with an earlier value of their block,** which is usually the type, TTL and lengths. An A record takes 11.6 bytes; the prototype took 18.4.
  That is why the codec of `name_segments` is not shared: it repeats type and TTL in each RRset, its stored format is fixed, and it works on parsed RRsets, which a node would have to encode again for each read.
- **The hash is that of a manifest of chunk hashes** at the end of the file, so each 256 KiB can be verified and forwarded on arrival.
- **Each block is copied to the heap before its checksum is computed.** HotSpot turns a SIGBUS in a copy into an `InternalError`, which it does not promise for its CRC-32C stub.
  In compiled code that error arrives late: without a native call inside the `try`, it escaped from the reader in the test that truncates a mapped file.

## Measurements

One thread read 20M names of one zone through `EdgeStore` with 512 MiB of cache, either as plain keys or as an image with 1% of its names in the overlay. The names were 45% one A,
10% three A, 15% A and AAAA, 15% CNAME, 5% MX and 10% TXT, with four TTLs and random data: 45.5 bytes of key and value on average. Lookups were uniform.
The machine was shared with eight builds, so times are single runs and rough; the same cold read took 230 to 400 µs in different runs. Bytes are reliable.

No memory cgroup was used. Pressure was emulated by evicting all of the store's pages whenever the process had read the stated amount. That also evicts the image's index,
which the kernel's LRU would keep, while RocksDB keeps its 256 MiB block cache.

| Mean µs, and KB read from disk | RocksDB | Image | Image without `MADV_RANDOM` |
| --- | --- | --- | --- |
| Warm hit | 17.5 | 4.6 | |
| Warm NXDOMAIN (get and seek) | 23.6 | 15.4 | |
| First 2,000 hits, cold | 163; 5.1 KB | 399; 8.6 KB | 295; 377 KB |
| First 400,000 hits, cold | 44; 1.5 KB | 56; 1.8 KB | |
| Hits with 64 MB of page cache (3 to 5 runs) | 137 to 155; 4.9 to 5.4 KB | 191 to 299; 6.2 KB | 8,900; 13,900 KB |
| Hits with 320 MB, which is RocksDB's total above (2 runs) | | 130 to 134; 4.1 KB | |
| Scan, warm, M names/s | 2.0 | 10.1 | |
| Scan, cold, M names/s | 1.8 | 3.6 (8.3 and 8.6 with the block sizes below) | 8.4 |
| On disk, MiB | 637 | 748 | |

| Block size | Bytes per name | Warm hit, µs | KB per hit with 64 MB |
| --- | --- | --- | --- |
| 512 | 41.4 | 3.9 | 6.7 |
| **1,024** | 38.8 | 4.6 | 6.2 |
| 4,096 | 36.3 | 6.8 | 8.1 |

One core writes 22M A records or 8.4M mixed names a second, hashing included and output discarded, and verifies 1.1 GB a second.

## Decision

The mapped file stays. It is about four times as fast when warm, and level with RocksDB under pressure when both have the same memory.
`MADV_RANDOM` is essential: with this disk's readahead of 8 MB, a node under pressure answered 110 queries a second without it. Scans then need their own `MADV_WILLNEED`.

It loses in three ways:

- The first reads after a reboot take two page faults, one of them in the index, and a quarter of the blocks cross a page boundary. A file that was just downloaded is already in the page cache.
- Mixed data takes 17% more disk than RocksDB's compressed tables.
- A thread in a page fault delays the JVM's safepoints, which a thread in RocksDB's `pread` does not. This was reasoned, not measured. `pread` would avoid it, for a system call for each block and a descriptor for each file.

Most of a warm NXDOMAIN is RocksDB's seek in the overlay.
