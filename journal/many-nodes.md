# Thousands of edge nodes

## Problem

Real sites have many servers, and the target is 3,000 nodes in one tree. Only [image distribution](distribution-tail.md#sites-with-many-servers) had been simulated at that size. No simulation ran the parent selection, the status or the digests.

**Result: 3,000 and 10,000 relays attach, are counted once each, and get a digest verdict. But a site of ten relays receives about ten copies of each frame and eight of each image, the tree deepens after it has formed, and a root's work for a mass start is quadratic. None of these was fixed.**

## Method

`TreeSimulation` is a discrete-event simulation of 3 roots and 300 sites, with 16 slots on each node. Four regions are 20, 80, 150 and 250 ms from the roots. The round trip is 20 ms between the sites of a region, and 0.3 ms inside a site.

| The product's code | Modelled | Absent |
| --- | --- | --- |
| `ParentSelector`, `Backoff` and the probe replies of `ReplicationService` | `ParentUpstream`: when to search, move and retry. A search sees the tree as at its start | CPU time, bandwidth, loss, timeouts and noise in measured delays |
| `Subtree` and `NodeStatus`: slots, displacement and reports | `ParentLink`: a report 20 ms and half a round trip after a change. Path delays reach descendants at once | Frames, checkpoints and failures. All nodes share one empty store, and none is degraded |
| `DigestCoordinator`'s vote, with one wrong node | The digests' values; `SiteFile`'s copy of the other roots' lists, once at the end | Hashing, quarantine, and the clients' merging in `ClusterMonitor` |

The product's random choices have no seed, so runs differ. `TreeSimulationTest` therefore asserts only what holds for every shape, with 3,000 relays without reviews (the periodic searches for a nearer parent) and 300 with them. It passed 20 of 20 and 200 of 200 repeats, and once with 10,000 relays. The figures below come from an uncommitted driver that calls the simulation and prints its counters.

## The tree

Extra delay is a relay's path delay beyond its direct delay from a root, including 5 ms for each hop. A range covers three runs; other figures are one run.

| All relays start at once | 300 | 3,000 | 10,000 |
| --- | --- | --- | --- |
| Simulated time until all have a parent | 3.5 s | 3.5 to 5.8 s | 5.8 s |
| Depth then: median; maximum | 3; 3 | 3; 3 to 4 | 4; 4 |
| Extra delay then, maximum | 65 ms | 65 to 115 ms | 115 ms |
| Maximum depth after 60 s of reviews | 8 to 12 | 9 to 19 | Not finished |
| Extra delay then, maximum | 140 to 200 ms | 115 to 265 ms | Not finished |
| Tree links into a site, each with a copy of every frame | 1 | 10 | 33 |

With the starts spread over 60 s, 300 relays stayed at depth 2 and 20 ms. But 3,000 had depth 17 when the last one attached after 67 s, and a minute later **depth 24 and up to 405 ms**, after 9,084 moves.
With 300 relays the deepening is transient: after 500 s all three runs had depth 3 and 35 ms. It is also nearly absent there with 2 ms between sites (depth 3 to 4), but not with 3,000 relays (depth 17, 183 ms). Whether 3,000 relays converge is unknown: that run of 500 s did not finish.

**The likely cause is the price of a slot,** since the second candidate below removes the effect. It is the delay that the displaced child loses, although all its descendants lose it too. So a leaf can displace the head of a large subtree, whose members then search again. This has not been observed on real nodes.

## Status and digests

Sizes are those of serialized reports, with short names, a digest, and no images, DNSSEC keys or log positions: about 117 bytes a node. CPU times are a thread's own, after a warm-up, on a shared machine at a load of 120 on 32 cores. The column for 10,000 had no reviews.

| At one root | 300 | 3,000 | 10,000 |
| --- | --- | --- | --- |
| A progress report, at position 0 | 8 bytes | 8 bytes | 8 bytes |
| Received in each heartbeat period of 100 ms: mean; worst root | 11; 20 kB | 118; 275 kB | 395; 425 kB |
| The largest report of one relay | 9 kB | 176 kB | 83 kB |
| The list of sites for a client | 34 kB | 350 kB | 1,165 kB |
| CPU time to build that list, under the subtree's lock | 0.05 to 0.13 ms | 0.7 to 1.0 ms | 6 ms |
| CPU time to build and encode it | 0.2 ms | 2.5 ms | 19 ms |
| CPU time for one probe, which builds it twice | 0.15 ms | 2 ms | 10 ms |
| Probes until a mass start ends | 720 | 8,500 to 10,400 | 31,500 |
| Their CPU time with a full list: the product of the two rows above | 0.1 s | about 20 s | about 300 s |

- **Progress does not grow, but heartbeats do.** By the code's periods, with 3,000 nodes a root receives 1.2 MB/s. It sends each client 175 kB/s, or 3.5 MB/s while that client watches the load or an image, and a further list for each change of the serving count.
- **The time to form is a lower bound.** The simulation charges no CPU time, and the last row exceeds it from 3,000 nodes on, before any TLS handshake. Probes time out after 3 s, so a real mass start would also retry.
- **A digest round appends one record** at each node count. The votes travel in the heartbeats.
- **At 10,000 relays a root listed only 9,934 of 10,001 nodes.** It remembers at most 10,000, and its cache evicts earlier. Connected descendants are always listed, but an evicted node that is then lost might not be reported as unreachable. So the goal of 10,000 is not met.

## Images

`SwarmSimulation` with 200 MB and seed 1. Its tree is a model that prefers a parent in the same site, which the real selection rarely finds.

| Relays | Copies into a site | Seconds until half, 90% and all have it |
| --- | --- | --- |
| 300 | 1.01 | 5.4, 8.0, 10.8 |
| 3,000 | 8.4 | 10.8, 11.4, 16.2 |

It was not run with 10,000.

## Candidates, none built

| Candidate | Simulated gain, by itself | Why it is not in the product |
| --- | --- | --- |
| A node knows its site's members, and always keeps them as peers | 1.7 copies of an image instead of 8.4, and the last relay after 12.4 s. With 12 peers instead of 10: 2.5 copies, 15.0 s | It needs a site name in the options, the status and the peer lists, and a parent in the same site. Nine members and the parent fill all ten sessions, which could bring back the islands |
| A slot's price is multiplied by the size of the child's subtree | 3,000 relays after 60 s of reviews: depth 4 and 115 ms instead of 9 to 19 and up to 265 ms. With spread starts: depth 5, 145 ms and 361 moves instead of 24, 405 ms and 9,084 | It also changes trees with one node in each site, which were measured without it. And bad first choices persist: 300 relays had up to 65 ms after a minute, where today's rule reaches 35 ms after 500 s |
| Probes use the last heartbeat's list, and heartbeats carry only changes | Not simulated | Older lists name more slots that are taken, and changes need a new message beside old nodes |
