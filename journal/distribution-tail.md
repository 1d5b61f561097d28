# The tail of an image's distribution

## Problem

[At full size](time-at-full-size.md), 1,030 MB reached half of 297 relays after 34 s, 90% after 83 s and the last after 182 s, against a limit of 18 s.
About 55 relays of one region were slow for no known reason, and one had no CPU time. The commit did not wait for them, so they served the giant from pins.

## The slow region

`SwarmSimulationTest` runs the product's `Swarm`, `PeerSession`, `PieceSelector`, `RequestWindow` and `UploadPacer` in a discrete-event simulation. The sender, the tree and the machines are models:
3 roots, 4 regions of 74 relays, links of 80 to 160 MB/s, 7 ns of CPU for a byte and 60 µs for a message, up to 20% of steal, and 70% in one of twenty periods of 8 s. It has no packet loss, no TCP slow start and no disk.

**The cause in the simulation is islands.** A parent names only its own descendants, before its parent and the roots, and a node took its candidates in that order.
So the descendants of one first-level relay filled their ten slots with each other, and all depended on that relay's one connection to a root. A region with two such relays received exactly 2.0 copies.
With one of the two starved, most of the region finished together with it. That fits the 55 relays and their idle CPU, but the run's tree was not recorded, so it is not proven for that run.

Seconds until half, 90% and all relays have 1,030 MB, with seed 1. The region at 80 ms has two first-level relays, one with 60% of steal. That relay's own CPU needs 26 s.

| Variant | Half | 90% | Last | Copies sent by roots | Kept |
| --- | --- | --- | --- | --- | --- |
| Before | 32.0 | 70.5 | 70.6 | 17.8 | |
| Before, without the starved relay | 32.6 | 42.3 | 42.4 | 17.6 | |
| Before, without it and with 12 first-level relays in each region | 27.3 | 32.1 | 32.7 | 19.1 | |
| Only: the frames' delay counts up to the lowest recent round trip | 31.8 | 68.1 | 68.4 | 17.9 | No |
| Only: candidates at random | 20.4 | 22.3 | 31.9 | 10.3 | Yes |
| Only: the least useful peer is replaced each second, by a random one | 20.7 | 23.1 | 33.7 | 11.8 | Yes |
| Both | 19.9 | 22.1 | 32.3 | 10.6 | |
| Both, the frames' delay as above, and a root serves roots first | 19.7 | 21.7 | 31.5 | 9.4 | No |
| Both, the frames' delay as above, and far peers only while 30% of the near ones are idle | 21.3 | 25.1 | 30.6 | 7.4 | No |
| **Both, and the upload limit regains up to 50 ms** | **18.1** | **20.5** | **31.9** | 10.9 | Yes |

Either change suffices here. When every second relay has 100 Mbit/s, the last had 400 MB after 169 s before, after 56 s with random candidates, and after 42 s with rotation too; its link needs 32 s.
Rotation costs one TLS handshake a second.

Two guesses were wrong. Late heartbeats do shrink the windows of a stolen node, but correcting that gained nothing, and raised the frames' p99 delay on slow links from 88 to 100 ms.
And `PieceSelector`'s preference for near peers needed no change: the slow relays had no far peer to ask.

## Waiting for slow sites

The old rule gave the slower half as long again as the faster one took, whatever they did. Now sites report the fraction that they have, and one rule covers dead, stalled and hopeless ones:
a site is awaited while its gain in the last period, repeated, would meet the deadline. The period is the faster half's time, within 2 to 10 s. The deadline is eight times that time later, within 10 s and `--distribution-timeout-seconds`.
A dead site so costs at most 10 s instead of the 34 s of that run, and a 10 Mbit/s site, which needs 14 minutes, costs the same. The price: a slow site that is on schedule delays an import, or a held zone, by up to 2 minutes.

## A share of the CPU

Downloads and the sender ran at nice 15, which is 3% of a core beside one ordinary thread. They now run at nice 0 with `SCHED_BATCH`, which never preempts on waking. Every download is awaited by a commit or a pin, so all get it.
Digests at nice 15 and compaction at `SCHED_IDLE` yield by their priority; skipping digests would leave a node that keeps downloading unchecked. A due scrub waits, because it needs the disk.

Single runs on a shared machine, at load averages of 40 to 90:

| A relay on one core, with TLS | Nice 15 | Batch |
| --- | --- | --- |
| 105 MB beside a spinning thread of its process | 22.0 s | 2.0 s |
| An ordinary thread's wake-up delay meanwhile, p50 / p99 | 0.08 / 1.1 ms | 0.09 / 2.5 ms; 3.9 before the download |
| 142 MB in a local cluster, under a flood of queries; the other relays took 6.6 and 3.2 s | 9.1 s | 9.0 s |
| All edits' p99 in that run: the slowest site; the roots | 180; 161 ms | 89; 79 ms |

The flood shows no gain, since query threads come before both priorities. Its commit waited for the relay.

## CPU time of a relay

One root and four relays as separate JVMs, with TLS, Shenandoah and two visible cores. A relay received 1 GB and sent on 0.75 GB. Its CPU time was about 20 s in a new JVM, and 14 s per GB for a second image.

| Part, in a new JVM | s/GB |
| --- | --- |
| JIT compilers | 8.7 |
| Receiving: TCP, TLS, HTTP/2, parsing | 3.1 |
| Hashing and writing; SHA-256 is 0.6 | 3.0 |
| Reading and sending | 3.0 |
| Garbage collection | 0.8 |

BoringSSL itself took 0.3 s, and all array copies 0.9 s. There is no final pass over the file. So hashing, TLS and copies are small, and the JIT compiler is the largest part: it still took 5 s/GB in the second download.

| Tried | s/GB, first and second image | Kept |
| --- | --- | --- |
| Before the new choice of peers and `Swarm` | 21.6, 13.6 | |
| After them, still with announcements every 20 ms, as below | 22.1, 14.3 | |
| Socket reads of up to 512 KiB | 23.2, 13.4 | No |
| No inlining of Netty's pipeline and allocators | 20.3, 12.9 | No |
| Only C1, which lacks the SHA-256 intrinsic | 23.5, 20.3 | No |
| `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000` | 16.8, 10.2 | No: it applies to queries and frames too, whose cost was not measured |

**The goal of 10 s is not met, and this experiment shows no gain.** It has four busy peers. With ten mostly idle ones, two changes should help, but are only counted:
an announcement without a slice is sent every 100 ms instead of 20, which is 150 messages for a simulated relay instead of 1,230 with no loss of time; and a reply makes one session select pieces instead of all ten.

## Sites with many servers

With 2,960 relays in 296 sites that are 20 ms apart, 200 MB reached half, 90% and all after 10.6, 11.5 and 21.2 s. **But a site received 8.0 copies, not one.** A node cannot tell its site's members from their path delays.

| 48 sites of 10 relays, 600 MB | Copies into a site | Last relay, s |
| --- | --- | --- |
| Today | 5.0 | 19 |
| Lists with 2 ms of jitter instead of 20, and every second of the first 24 candidates in order | 4.2 | 19 |
| Candidates in order, and a search of 60 sessions instead of 24 | 4.0 | 20 |
| That, and far peers only while near ones are idle | 2.2 | 25 |
| The simulation tells each node its site's members, and it always keeps them as peers | 1.3 | 18 |

None was kept. The last row shows that discovery is all that is missing, so the peer lists need a site name. Guessing it from short round trips would bring the islands back wherever sites are 2 ms apart.

## Not built: distribution during the compilation

It could gain the distribution's whole time, about 20 s. But the manifest comes last, so nodes would forward unverified chunks of a file without a name or a size, outside the log and the cap on staged bytes.
And whether a patch suffices is known only at the end, so an import that changes 1% would send every site the whole image. Both need a second protocol.
