# A rehearsal on 30 relays

**Question.** Images, shared checkpoints and the benchmark's report have run only on loopback. On separate machines with real delays, how long does a file take to reach every relay,
how many copies cross each long link, and what does that do to edits? One machine cannot say: its nodes share their cores and disk. The answers decide what to fix before the run on 300 sites.

**Machines.** One shard of three nodes, a builder and three roots of 4 cores; an API node of 8; three brokers and 30 relays of 2, in four regions at 20, 80, 150 and 250 ms. TLS and CUBIC.
They are virtual, with up to 35% of steal, and a round trip inside a site took 4.5 ms. The code was `f70e5460`, before the work on the edit path and the load. One run of
`bench headline --zones 2M --records 30M --subtract-network-delay --timed-rate 6 --duration 60 --query-rate 1000`.

| | Measured | Limit |
| --- | --- | --- |
| Neighbors' edits on the slowest site, p50 / p99, ms | 141 / 413 | 46 / 82 |
| The giant's edits; its settings | 197 / 573; 200 / 616 | The same |
| The rewrite, s: reading; loading; compiling; distributing; in all | 8; 75; 46; 21; 152 | 12.7 |
| The image of 520 MB, from the first byte on a site until half, 90% and all had it, s | 14, 18, 21 | |
| Sent by the median and the busiest site, in copies | 0.8; 3.0 | 1 |
| A relay's CPU time for it, median, s | 11 | |

- **The origin waits.** During the load the API node used 1.3 of 8 cores and the primary 1.2 of 4. During the compilation the scan threads used 0.2 cores. Both waited for round trips.
- **The tail is in the origin too.** The roots' p99 was 345 to 561 ms, so the tree added under 70. It doubled during the load.
- **A busy domain is slower** by 60 ms at the median, of which 23 precede the reply.
- Filling the store ran at 3,700 zones/s, with no machine above a fifth of its cores but the database during the copy.
- Joining relays found a fault in [shared checkpoints](shared-checkpoints.md#on-30-relays). Copies for each long link were not counted for images. For checkpoints, three sources each sent their own to every region.
