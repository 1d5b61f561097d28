# Distributing images

## Problem

An image of 1.1 GB must reach 300 sites. Relays have two cores and forwarded about 62 MB/s in the baseline, so one copy takes 18 s: that is the limit.
Down the edit tree, a relay with 16 children would upload 18 GB, which takes 290 s. The same links carry the frames, whose p99 is the headline figure.

All measurements below are single runs on a shared 32-core machine, at load averages of 10 to 70. Times are rough; byte counts are more reliable. Nothing ran on real links or at 300 sites.
The choice of peers and the CPU priority have [changed since](distribution-tail.md).

## Which node sends which chunk

| Option | Uploads of a node | Why not |
| --- | --- | --- |
| The edit tree | 16 copies | 16 times the limit |
| A chain, in order | 1 | Runs at the pace of its slowest member. Finding its end takes one round trip for each member |
| A binary tree, in order | 0 or 2 | Twice the limit, and still needs rules that detect and move a slow member |
| **A swarm: up to 10 peers, rarest chunk first** | About 1 | Chosen: a slow peer just gets fewer requests |

Only the swarm was built; the others are estimates.

- The parent is always a peer, so every node is connected to the roots. Other peers come from the parent's list, by similar path delay, and far ones are replaced during the first 24 connections.
- A root or a far peer is asked only for chunks that no near relay offers, unless that relay is 8 times slower or below 1 MiB/s.
- A chunk comes from one peer, so a wrong hash identifies the sender. An overdue chunk is also requested from another peer.
- The partial file is its own record of progress. A restart hashes it again, so no bitmap has to be kept consistent with it.

The experiment ran the real classes in one process, over loopback without TLS. An interceptor delayed replies by 20, 80, 150 or 250 ms between four regions, and by 2 ms within one.
One of three roots had the file, and roots could send at four times a relay's rate. "One copy" is the size divided by that rate.

| Relays, size, rate | One copy, s | Half, 90%, last done, s | Copies sent by the median and the busiest relay | By all roots | Copies into a region | Duplicate bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 8, 369 MB, 64 MiB/s | 5.5 | 6.2, 7.2, 7.2 | 0.88, 1.03 | 4.1 | 1.4 | 0.6% |
| 48, 106 MB, 8 MiB/s | 12.6 | 14.8, 17.5, 17.7 | 0.88, 1.27 | 7.5 | 3.4 | 5% |
| The same, repeated | 12.6 | 15.0, 17.4, 19.4 | 1.06, 1.17 | 7.6 | 6.4 | 3% |
| The same; one of each region's two first-level relays sends at a 30th of the rate | 12.6 | 15.8, 19.9, 20.2 | 0.94, 1.37 | 9.4 | 2.7 | 6% |
| The same without slow relays; the floor for a preferred peer is 128 KiB/s | 12.6 | 13.8, 16.7, 17.0 | 0.92, 1.15 | 7.6 | 3.3 | 4% |
| The same, and a near peer is preferred however much slower it is | 12.6 | 16.3, 18.1, 21.2 | 1.11, 1.37 | 6.7 | 6.2 | 4% |
| 144, 37 MB, 3 MiB/s | 11.7 | 22.3, 24.8, 25.0 | 1.08, 1.40 | 12.3 | 2.6 | 16% |

Each node uploads about one copy. **A region of 12 or 36 relays receives 3 to 6 copies, not one.** The roots send it about 1.4; the rest comes from far relays.
That figure differs twofold between equal runs, so the two variants of the preference rule show no effect.
I guessed that several nodes of a region request the same chunk before any has it, and had nodes announce their requests to far peers. Two runs gave 8.7 and 3.3 copies,
on a machine so overloaded that they took 70 to 80 s. That proves nothing, so the change was dropped. The cause is unknown; measure it on separate machines.
The last row has only 140 chunks, each of which takes 20 times as long as at full size, so it probably overstates the duplicates and the time.

The first row used 14 s of CPU for each GB that a node received and sent on, including the JIT compiler. The goal is 10 s for 1.1 GB, with TLS.

## Yielding the link

A separate TCP connection is not enough: CUBIC fills the queue of the slowest link, and frames wait in it too. At 10 Mbit/s one chunk alone takes 210 ms.
So a receiver requests slices of chunks, within a window for each peer that aims at 40 ms of queueing, as LEDBAT does. `RequestWindowTest` simulates one link for 30 s.
Each cell has the link's utilization, and the median and p99 of its queueing delay in ms:

| Mbit/s, round trip in ms, peers | Only the requests' round trips | With the heartbeats' delay, and twice the growth near the target | And a least window of 4 KiB, instead of 16 KiB and pauses (chosen) |
| --- | --- | --- | --- |
| 10, 1, 1 | 1.00, 33, 50 | 0.99, 33, 73 | 1.00, 33, 74 |
| 10, 20, 10 | 1.00, 119, 240 | 0.94, 67, 167 | 1.00, 38, 63 |
| 10, 250, 10 | 0.96, 29, 101 | 0.96, 30, 89 | 0.96, 30, 89 |
| 100, 2, 10 | 1.00, 92, 131 | 1.00, 41, 82 | 1.00, 39, 90 |
| 500, 2, 10 | 1.00, 94, 107 | 1.00, 39, 72 | 1.00, 42, 80 |
| 500, 250, 10 | 0.89, 73, 201 | 0.90, 33, 51 | 0.90, 33, 51 |
| 200, 250, 1 | 0.72, 24, 42 | 0.81, 27, 43 | 0.81, 27, 43 |

The first design failed as LEDBAT is known to: a later peer takes the existing queue for part of its base round trip, and adds its own 40 ms.
The parent's heartbeats have a baseline from before the download, and measure the very delay that matters.
That fixes the receiver's link. A congested uplink of a peer other than the parent still has the problem, bounded by `--image-megabytes-per-second`. The simulation has no TCP and no loss.

## Yielding the CPU

The threads that hash, write, read and patch run at nice 15. The price: the first experiment took 42 s instead of 7 s when it was repeated at a load average of 73, with no slow fsync in its profile.
A root's upload thread keeps the default priority, because no other node can take over its work.
The first version listed peers under the lock of `Subtree` from such a thread, which every commit needs. It now reads the last heartbeat's list.

## Patches

Chunks cannot be reused: with 1% of the records changed, every chunk differs. Blocks of 1 KiB hold about 90 records, and their checksums depend on their offsets.
So a patch is logical: the differing names, in the image format. The node merges it with its live image and compares the hash, which works because images are reproducible.
The root that has both images computes it when first asked, so the builder and the log know nothing of patches. With 20M A records (231 MB), in CPU time of one thread:

| Records that differ | Patch | Computing it | Applying it |
| --- | --- | --- | --- |
| 1% | 1.15% of the image | 2.1 s | 2.3 s |
| 10% | 10.6% | 2.4 s | 2.5 s |
| All | None | 43 ms until it gives up | |

On a fast link a patch saves bytes, not time: the two steps take about as long as a download at 50 MB/s.

## Status

A pinned node applies the log but answers one domain from an earlier position. Lowering its position would keep every domain `pending`, so a report lists up to 64 such domains as exceptions.
Further ones do lower the position, which is safe. An empty relay with thousands of missing images would so hold up all changes; it therefore does not serve until at most 32 are missing, or none has arrived for 15 s.

Sites list missing staged and live images apart, each sorted by id and truncated. After the loss of all images, the nodes then list the same ones, and the replacements are still reported.

## Not done

- Distribution starts when the upload has ended, because the hash names the file. It does not overlap with compilation.
