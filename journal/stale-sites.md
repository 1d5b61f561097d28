# A site that stays behind

## Problem

At full size two relays were one to two minutes behind, and `/ready` still sent them queries. A node's own lag is the wrong signal: it also
grows on every node when the origin is away, or when the log grows faster than relays apply it.

## Options

These were compared by argument and in a simulation, not by timing.

| Evidence | Verdict |
| --- | --- |
| `lag_seconds` or `data_age_seconds` | Losing the origin withdraws all sites |
| The parent or a root is ahead | Roots have four times the cores, so a burst withdraws all relays, and their queries then go to three roots |
| **More than half of all known sites are ahead** | Chosen |

Roots compute that median each second, and count unreachable sites as position 0. Heartbeats carry it down, and so do the replies to probes, for a node that
needs a checkpoint. Positions only rise, so fewer than half of the sites are below any past median. `MajorityProgressTest` checks that bound in 200 random histories.

- **Evidence expires after 10 minutes**, because the majority may have died since. A shorter time would end during the download of a checkpoint.
- **It is passed on for only 2 s**, or the nodes of a cut-off subtree would renew it for each other.
- **It is capped at the root's own head**, so a relay that invents sites cannot withdraw a current node.

A node that is cut off from all others has no evidence, and stays ready. That is deliberate: it cannot tell that from a lost origin.
