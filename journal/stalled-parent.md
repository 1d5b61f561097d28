# A parent that stalls

## Problem

A child left its parent once heartbeats were 0.5 s late, and at most once a minute. Every shorter pause, such as a collection or stolen CPU time, delayed the whole subtree.
With 300 sites, the slowest site then includes the pauses of every parent.

## Options

One root and three relays on one busy machine, at 300 changes/s. The parent of one relay got `SIGSTOP`. The figure is the longest time for which that relay's position
stood still, in ms; three pauses each.

| Pause | None | 200 ms | 400 ms | 3 s |
| --- | --- | --- | --- | --- |
| Switch parents (`00a62f17`) | 20 | 218, 205, 211 | 411, 443, 418 | 673, 1,250, 639 |
| **A second feed on demand** | 38 | 59, 49, 56 | 64, 55, 57 | 54, 64, 53 |

| Not built | Why |
| --- | --- |
| A permanent second feed | It would save the remaining 50 ms. It doubles each link's bytes and each parent's slots, and receiving is two fifths of a relay's work ([relay-verdicts.md](relay-verdicts.md)) |
| A shorter timeout for the switch | A move takes a search, a slot and a cold connection, and nothing moves the node back soon |

The second feed is the long poll that roots already used, on the connections that a relay keeps to its fallbacks. It changes no parent, so a false alarm costs one call.
Across a real network, its round trip adds to the figures above; that was not measured. The switch stays, because reports still travel through the parent.

- **Silence must mean a stall.** A quiet origin also sends no frames, so a parent follows frames with a heartbeat within 25 ms.
- **Any byte counts as data.** Otherwise a large message on a slow link would start a second download on the same link.
- **A root whose replica is blocked still sends heartbeats.** It learns its peers' positions on another thread, and flags that it lacks frames. No test blocks a root like that.
