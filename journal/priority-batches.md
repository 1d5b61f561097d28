# A slow site: pacing or priority batches

## Problem

A sweep sends about 12 bytes per record, in the same ordered log as every edit. A site on a slower link
must either slow the sweep for all sites, or serve small zones late. With pacing alone, one site at
10 Mbit/s held every site's sweep to 93,000 keys/s.

## Options

One relay capped at 10 Mbit/s, an import of 4M records, 20 canary edits a second; one run each, on separate
machines. The first two rows are from an earlier cluster of 5 nodes without TLS, and the others from one of
30 nodes, so compare within a pair.

| Design | Capped site, p50 / p99 | Other sites, p99 | Sweep on the other sites | On the capped site |
| --- | --- | --- | --- | --- |
| Pause at a lag of 700 ms | 831 / 1,843 ms | 138 ms | 38 s | 38 s |
| Follow the slowest site's rate (commit `3560fde`) | 85 / 503 ms | 73 ms | 43 s | 43 s |
| **Priority lane** | 336 / 639 ms | 101 ms | 30.5 s | 39 s |
| The same with no cap (the first run after a restart) | 45 / 69 ms | 303 ms | 33.7 s | 37 s |

With the lane the cap no longer shows in the other sites' sweep. The difference in seconds is small
here, because 2-core relays take only about 130,000 keys/s; it grows with faster relays or a slower link.
Ignoring slow sites without a lane was not run: its small zones would be as late as its sweep, 9 s here.

## Why a priority lane and not a bulk lane

I first rejected a second lane, because two logs have no common position, on which status, digests and
checkpoints rest. But order matters only within a domain. So the log stays whole, and a lagging child gets
a *copy* of the small batches early:

- **Only batches that the parent accepted.** The child cannot guard them alone: a bulk batch that it has
  not seen may have the same parent id and win.
- **The usual guard does the rest.** A domain that lacks an earlier batch has another id, so the copy is
  rejected and the domain waits for the frame.
- **A frame skips domains whose state has a later position.** Otherwise a batch that was rejected because it
  preceded its parent could be accepted on the second reading.
- **Nothing new is stored.** A restarted node serves only after a barrier, which follows every early batch.
  A node that is ahead abstains from digests.
- **A send window keeps the backlog out of the socket.** 4 MiB of send buffer is 3 s at 10 Mbit/s. The
  window allows what the child received in a round trip plus 250 ms, which explains the capped site's p50.

## Costs

Change status counts frames, so every change stays `pending` until the slow site has its frame: p99 16 s
in a headline run at 10 Mbit/s. Edits to
the giant itself wait behind its sweep on that site. The frame retention rose from 512 MiB to 2 GiB, to
hold the 720 MB of a 60M-record rewrite.

## What failed

- **The window deadlocked on one of 300 nodes.** While a child streams from two parents, it can apply frames
  that are still in flight from the new one. The window dropped their sizes, never saw them acknowledged
  and stayed closed. The lane hid it: the canary was on time for 15 minutes while the node's position
  stood still, and only change status, which never said `in_sync`, showed it. The window now keeps entries
  until both positions pass them, and a child leaves a parent that sends no frame for 10 s.
- **A backfill is all small batches**, so the lane sent it twice and dropped the edits among it. One-core
  relays fell 50 s behind, also because the pacer ignored every relay beyond 2 s. The lane now omits new
  domains when a position has more than eight, and the pacer pauses when a tenth of the replicas lag.
  Neither fix was measured with a backfill.

## Removed

Images ended the sweeps, and the lane doubled the work of a node that was short of CPU time ([relay-verdicts.md](relay-verdicts.md)). Before its removal it was compared on one busy machine, with a root, and
a relay behind `tc ... tbf rate 10mbit latency 100ms` in `scripts/test-network.sh`. The load was `bench mixed --rate 300 --import-records 15000 --giants 1 --records 500k`, so imports
and image downloads never stopped. One run each; visibility on the slowest node.

| Importers | With the lane, p50 / p99 | Its link | Without, p50 / p99 | Its link |
| --- | --- | --- | --- | --- |
| 1 | 83 / 330 ms | 7.2 Mbit/s | 79 / 314 ms | 6.1 Mbit/s |
| 4 | 178 / 649 ms | 7.5 Mbit/s | 254 / 742 ms | 7.9 Mbit/s |

The lane gained about 90 ms, and only on a link that imports saturate. The machine's load average was 53 with the lane and about 100 without it. `00a62f17` has the lane.
