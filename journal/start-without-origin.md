# Starting an edge node without the origin

## Problem

The start-up barrier needs an append. So a node that restarted during an outage of the origin answered SERVFAIL with a full disk, and a fleet restart took all DNS down.
The barrier exists because a node cannot tell whether its disk is old. Any replacement needs an upper bound of what the node has served.

## What cannot be had

Take a relay without trustworthy state. It starts with the origin but without its peers, and serves a new record. It is emptied, and starts with its peers but without the origin. The peers see the same as in a plain outage.
So one of the two starts must need more: either the first tells some peer, or the second is refused. Likewise, a fleet that reboots at once looks exactly like one whose disks have all gone back.

## Options

Only the chosen ones were built. The others were compared by argument, and the first two also as planted bugs.

| Option | Verdict |
| --- | --- |
| Catch up with all peers, or with a majority | **Unsafe.** A root's child has frames before any other relay does |
| A record on the node's disk, such as a mark of a clean stop | **Unsafe.** An old disk has an old mark |
| Tell a peer before each commit | A round trip for every change, and changes stop with that peer |
| Reserve positions ahead at peers | After an outage the reserved position does not exist, so no replica reaches it |
| A refused connection proves that a root or witness is down | A rejecting firewall looks the same |
| Witnesses store bounds on disk, for a reboot of the whole fleet | An old disk brings back a revoked bound. It needs a limit on the number of old disks, which the promise does not have |
| **The position in a tmpfs, before each commit** | Two system calls. It covers every restart on a running machine, with any disk, for roots too |
| **Witnesses hold the position in memory, only while the origin is away** | It covers a reboot. In normal operation no message is sent |

## The witnesses' rule

- A relay publishes its bound once its data is 5 s old. Before it exceeds a bound that it may have published, a quorum must drop it. After a reboot it may have published anything, so it always revokes.
- Revocations take the smaller quorum, because changes wait for them. With majorities, two relays of four would stop applying changes after an outage in which the other two died.
- A publication carries a ticket from an earlier reply. So one that is delayed past a revocation, or past a restart of the witness, is ignored.
- A bound expires 5 minutes after its ticket. That limits the wait for dead witnesses, and also the time that a reboot may take.
- A node publishes only if a read quorum answers. A relay that is cut off from everything therefore needs no witness afterward.
- The list is configured, because an empty disk must know whom to tell. It is part of the key, since the quorums of two lists need not intersect. Returning to an earlier list within the lease is not covered.

**The price** is the first start of the argument above: a rebooted relay that reaches the origin, but too few witnesses, waits up to 5.5 minutes. A relay with a new name waits for the operator,
because witnesses that keep only memory cannot tell it from one that they have forgotten.

## Simulation

`FleetSimulation` runs `ServedBound` and `WitnessTable` for 3 to 7 relays, with 40 faults for each seed: old and empty disks, restarts and reboots of one, all in turn or all at once, partitions, an origin that only some reach,
messages up to 30 s late, clocks that differ by 8%, and new logs. Frames and the tree are modelled as "copy the newest reachable replica"; `OriginOutageTest` covers the real ones. 20,000 seeds had 145,207 starts without a barrier, and no regression.

| Planted bug | First failing seed |
| --- | --- |
| Trust the peers when all are reachable | 0 |
| Keep the bound on disk | 2 |
| Forget at a restart that a bound was published | 19 |
| Do not wait for the revocation; only not after a barrier | 0; 27 |
| A read quorum that is one too small | 398 |
| The witness ignores tickets | 357 |
| The witness never expires a bound | 19 |
| Compare positions without the log id | 2 |

## The tree without roots

A relay without a parent was no eligible parent, so orphans could not exchange their last frames. It now is one for a node with a lower position, and the lower name wins a tie.
A child that is ahead of such a parent leaves, because a search never probes descendants.

The first version called a relay rootless as soon as it lost its parent. Reading it again showed that a root's death under load would then dissolve whole subtrees, whose nodes get ahead through their backup feeds. It now takes 0.5 s.

Two things in the data age were wrong for the new cases: an emptied node counted from its own start, although its parent's data was older, and the only alert read metrics of the API nodes, which are part of the origin.

## Measured

Two roots and seven relays with two children each, 50,000 zones and 19 MB, without TLS, on one machine of 32 cores under a load of 40 to 80. The origin was killed at 920 changes/s.
Seconds from the start of the process until `dig` got an answer. A reboot is a kill and the deletion of the tmpfs file.

| Case | Runs |
| --- | --- |
| Restart | 3.2, 3.5, 3.8 |
| Reboot | 3.1, 3.5, 4.8 |
| Reboot with an empty disk, by checkpoint | 4.6, 4.9, 5.2 |
| All seven restart at once | 4.1 to 5.1 |
| The roots are frozen instead of dead: restart; empty disk | 4.9, 4.9, 5.0; 8.7 |
| A root without brokers: restart; empty disk | 5.4, 5.5; 8.8 |

A relay waits 1 s for a barrier. Frozen roots cost a probe's timeout of 3 s instead, and a root waits as long for Kafka. The JVM's start is most of the rest.
`verify` found no difference after the origin's return. Three `origin_loss` faults of the checker (seed 7, four relays, 14,307 saved writes, 128,424 DNS reads) had no violation.

## Not built

- A root could compare its bound with the log, like a client's head. On a machine that has not rebooted, that would end [the open case of a lost tail](bug-edge-9-unheld-tail-loss.md).
- Witnesses for roots. A root's start would then depend on relays.
- The file is trusted only because every run on that machine updates it. A run elsewhere, with another `--memory-directory` or token, or of an older release, leaves it too low. [The review](review-of-start-without-origin.md) limited that to 5 minutes.
