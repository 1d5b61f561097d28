# The import pipeline

**Problem.** A rewrite of 60M records took [86 to 116 s](time-on-one-machine.md), and wrote 36 GB for an image of 1 GB. Nothing overlapped. On separate machines, 4.5 ms apart, 30M records took
75 s to load and 46 s to compile, with 1.3 cores of the API node and 0.2 of the builder busy: both waited for round trips.

## Each step

A rewrite of 10M A records with random names, from the first byte to the reply. One API node, builder and edge node, and three database nodes. Each row adds to the one above.
The machine was shared, at a load of 20 to 90 on 32 cores, so **compare CPU time and bytes; the times separate only factors of two.** A row has one to three runs after a first import.

| Step | Sort; load; total, s | CPU s: API | Builder | Database | WAL, MB | Database writes, GB |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 3.0; 5.9; 10.6 | 43 | 11 | 17 | 220 | 3.5 |
| 1. Plain entries are parsed from bytes | 1.8; 8.0; 13.0 | 29 | 8 | 13 | 220 | 4.0 |
| 2. Names in flat lists; one round trip a batch; eight loaders | 1.6; 3.3; 6.0 to 12.5 | 14 to 19 | 4 to 9 | 9 to 12 | 223 to 331 | 2.9 to 4.9 |
| 3. The builder compiles during the load | 0.8; 2.9; 3.8 to 4.5 | 13 to 17 | 3 to 4 | 8 to 10 | 222 to 269 | 2.7 to 4.0 |
| 4. Compressed segments, no vacuum after insertions (load 60 to 76) | 3.2; 5.4; 6.9 to 12.4 | 18 to 20 | 5 to 7 | 6 to 7 | 122 | 1.8 to 2.1 |
| 5. Pacing by commit time (load 51) | 0.9; 2.1; 3.0 to 3.5 | 16 to 21 | 4 to 5 | 5 | 122 | 1.6 |

For 5M names of six types, the API's CPU time went from 28 to 11 s, the database's from 13 to 3.5 s, and the WAL from 174 to 77 MB. An identical file of 10M went from 34 to 12 s of the API's CPU.

1. The fast parser reports no error and no warning: it declines, and the general one parses that entry. A test compares the two on 300,000 mutated entries. The reader cuts a chunk without `(` and `$` at a line break, where it used to tokenize every byte.
2. A name was seven objects in each of four passes. COPY took five round trips a batch; an INSERT from arrays shares one with the fence and the lag check. A page of the live zone grew from 8,192 RRsets to at most 98,304.
3. See [below](#sealed-ranges).
4. Zstandard makes a name 12 bytes instead of 22, for about 3 CPU s per 10M, and every saved byte is saved about four times on each of three servers. It is now the largest item in the API's profile, at 44% with the spill file's.
   A segment's size follows the previous one's ratio, and `toast_tuple_target` keeps one that overshoots inline. At most 192 names share a segment, because an edit decodes and encodes all of them.
5. A saturated disk slows commits but causes no replay lag. A loader now sleeps for as long as its commit exceeded its fastest one by over 15 ms. The gain for edits was not measured by itself; rows 4 and 5 differ by the machine's load.

A later step runs up to eight readers whatever the core count, and finds 36 pages' ends in one statement instead of 72. By count, it takes 3,600 serial round trips out of the compilation of 60M records. Loopback does not show it.

## At full size on one machine

32 cores that ran nothing else, with one disk for all nodes. Each column is one run, on a fresh cluster of about `28dbca75`. The generator now makes the file on eight threads; before, it had one.

| Seconds | 60M rewrite, before | `headline`, 20,000 zones | `full-build`, no edits | 400M, one node of each role |
| --- | --- | --- | --- | --- |
| Upload and sort | 16 to 26 | 9.9 | 17.1 | 40.0 |
| Compare and load | 41 to 66 | 13.3 | 23.1 | 74.3 |
| Compile, beyond the load | 17 to 28 | About 0 | About 0 | About 0.5 |
| Distribute, commit and switch | 3 to 7 | 6.9 | 5.2 | 1.7 |
| **First byte to visible** | **86 to 116** | **30** | **45** | **116** |
| Disk writes for each import, GB | 36 | About 15 | About 10 | 27 |

The `full-build` run was slower although it had no edits, and was the machine's first; the disk is the likely cause, and was not traced. At the 500 MB/s that the disk sustains, 10 to 15 GB need 20 to 30 s, so **the rewrite is now near the disk's limit, and edits still pay for that.**
The neighbors' p99 was 447 ms, and that of the giant's settings 1,796 ms. Over 15 s that held the sort and the burst it was 138 ms, and over the next 15 s, with the load and the distribution, 634 ms.
The API node's longest collector pause was 2.3 ms in three rewrites of 10M. What is left are the bytes: a stored byte is written about 12 times, and the image three times.

## Sealed ranges

Loaders take up to 64 key ranges in order, and store the key below which all are complete. The builder scans up to that key, and waits. Only the job's state `loaded` ends the scan, so a file that fails or is refused announces nothing.

| Case | Why the image is right |
| --- | --- |
| Another request takes the job over | It gets a new generation. The key is in the generation's row, and the scan checks the generation |
| The shard loses sealed rows | No loader writes them again, so the counts differ and the job cannot commit |
| A builder of an earlier release | It looks only at `needs_image`, which is still set when the load ends |

The simulation's jobs now load while they are scanned, and a scan that ignores the key fails 56 of 1,000 schedules. Its changed schedules also found an older bug: a change without a zone, built beside a waiting activation, held "zone 0" forever.

## Not built

| Option | Why not |
| --- | --- |
| A 1% import shares unchanged segments with the old generation | With random names, 1% of them touch three quarters of the segments. So it stores and compiles as much as a rewrite, and only the edge nodes get a patch |
| Batches that do not wait for a standby | A failover would fail the import, which today survives it |
| A fixed rate limit for the load, to keep the disk below saturation | The next thing to try. Two runs timed out without a result, on a host that took 8 to 11 cores, so it was not merged |
| The API node compiles the image | The image would no longer be a function of the database |
| The load overlaps the sort | The last line of a file may have the lowest name |
