# Streamed AXFR and export, IXFR and NOTIFY

## Problem

A transfer first copied the zone to disk, so Knot's 5 s timeout expired before the first message of 8M records. The fifth transfer of an account failed. Each edit cost a secondary the whole zone,
and only at its next refresh.

## One version without a long snapshot

| Option | Result |
| --- | --- |
| One snapshot for the transfer | Stops pruning and slows every write |
| The earlier copy, which patches names behind its cursor and ends at the *last* version | Cannot send before it has finished. Deleted |
| **A snapshot for each page, and the history's before-values for the *first* version** | Chosen. No connection is held while the client reads |

- **Memory.** The before-values ahead of the cursor are limited to 8 MiB. Beyond that the highest names are dropped, and the history is read again when the cursor reaches them. Failing instead would have excluded a slow client of a busy giant.
- **Imports and deletions.** The stream keeps reading the replaced generation. The first version relied on its rollback point, and failed on a deletion. An existing test, which deletes a zone during
  an export with a retention of 0, rejected that. A zone of more than one page now takes a lease that the cleaner respects. A rollback of an unlisted change still fails the stream, because the history does not say which generation a later edit changed.
- **Encoding.** Records are copied into one buffer, with owner names that point to the question; dnsjava only signs. Names in RDATA are no longer compressed, so a zone of delegations is larger on the wire; that was not measured.

## Measurements

5M A records in a packed generation, on loopback, in a `--small` cluster. The machine was shared, with a load average of 30 to 40 on 32 cores, so times are rough. The runs did not alternate, and they precede the lease,
which adds a commit before the first message. The client only counts records. A small cluster runs only the C1 compiler; the last column enables C2, as a deployment does.

| | Before, C1 | After, C1 | After, C2 |
| --- | --- | --- | --- |
| AXFR: first message | 3.9 to 4.9 s | 16 to 110 ms | 16 to 184 ms |
| Records/s, 4 runs | 0.19M to 0.21M | 1.05M to 1.33M | 1.43M (cold), 2.33M to 2.53M |
| API node's CPU time | 25 to 27 s | 6.9 to 7.9 s | 7.4 (cold), 2.9 to 4.0 s |
| Records/s during 500 to 650 edits/s to the zone, 3 runs | 0.13M to 0.19M | 0.93M to 1.12M | 1.96M to 2.15M |
| Export: first byte; total | 3.9 to 4.8 s; 18 to 21 s | 37 to 49 ms; 11 to 14 s | 31 to 74 ms; 4.6 to 5.0 s |
| IXFR after 1; 1,000; 10,000 edits | 145 MB | 4 to 10; 19; 154 ms | 4 to 10; 11 to 20; 113 ms, 0.6 MB |

60M records were not measured. The goal of 5M records/s is missed by half. One thread reads and decodes a page while another encodes the previous one; at 580 ns of CPU time for each record, two threads cannot exceed 3.4M/s.
No profile was taken. The likely next step is to encode straight from the segment's bytes, without the objects of each name.

## Flattening

An edge answers a flattened name with addresses or with the CNAME, by query type. A zone with the addresses would lose the other types, and one with the CNAME gives other answers, so the transfer is refused.

## NOTIFY

| Option | Result |
| --- | --- |
| The writing node sends from memory | Lost with the node, and misses products' writes |
| A consumer of the change log | Reads every change of every zone to find the few with targets |
| A partial index on unsent versions in `zones` | Ends heap-only updates for all zones |
| **A trigger fills a queue table, which all API nodes poll** | Chosen. It covers every writer, restores and moves. The next retry time is also the lease |

For a zone without targets, one prepared update of its row took 163, 195 and 211 µs with the trigger and 171, 195 and 164 µs without (pgbench, 10,000 each, alternating): not distinguishable on this machine.
Host names of all accounts share 16 resolver threads, so slow names can delay other names. Addresses never wait for them.
