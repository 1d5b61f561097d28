# Relay tree, status and digests

## Choices

- **The tree forms itself, by path delay.** A configured topology needs an edit for each new site. The
  first version took the first free slot and never moved; see "Choosing parents" below.
- **Senders read a frame cache on disk**, not a queue per child. One mechanism serves a current child
  and one that was away, and a slow child holds no memory.
- **Status is a minimum and a count**, at most every 20 ms to a parent and 2 ms to a client. Clients hold one stream per root
  and resolve all their waits locally; the same stream tells them that a root is frozen or behind.
- **Digests are decided by a majority.** Comparing a child with its parent cannot tell which is
  wrong, and one corrupt root would have replaced the data of its whole subtree. An incremental hash
  would need a read before every write, and would not notice a key that changed on disk.

## What failed

- **A slow relay did not know that it was slow.** Lag was the age of the newest position that a node
  had heard of. But heartbeats queue behind frames, so a relay that ran for 4% of the time during a
  sweep heard of each position just as it received it, and its children stayed. Heartbeats now carry
  the sender's monotonic time, and the delay beyond the stream's fastest message counts as lag. In
  a repeat, with the relay running 6% of the time, the child moved 2.2 s after the throttling began.
- **A killed relay's descendants counted as unreachable** while they reattached, although they were
  answering with older data. Status now waits up to 1 s when more than one node disappears.

## Measurements

Processes on one shared machine under a load of 40 to 70; one run each.

| Event | Result |
| --- | --- |
| Root killed, 12 nodes | Its three children had new parents after about 0.13 s |
| Root stopped with SIGSTOP, 12 nodes | After 1.3, 1.3 and 1.6 s; the last lost a race for a free slot |
| Empty node, 20 million keys, 443 MB | Downloaded and verified in 1.6 s; serving 2.0 s after its components started |
| One key altered on a stopped node, 1 s between digest rounds | Quarantined 0.5 s after it served again, repaired 0.4 s later |
| Disk filled during a sweep, then freed | Stayed serving, and caught up without a restart |

## Choosing parents

With the first free slot, eight of 300 nodes sat below another region, at a cost of up to 250 ms.

- **Lowest path delay alone is not enough.** Near nodes answer first and take all 48 root slots, or, worse, far
  ones do. So a full parent names a price: the least delay that one of its children would lose by moving, which
  each child reports from its own search. A node pays it if its total is still lowest.
- **Probing every candidate was rejected without a run:** each probe is a TLS handshake on the thread that
  forwards frames. Nodes with a similar path delay are probed first; in the unit test that finds the own region
  among 200 relays with two probes.
- **Fallbacks are remembered**, because a search through the roots takes four round trips, 1 s from the far region.
- **A move keeps both links** for 0.5 s. The node is then counted twice, which the status monitor subtracts.

With 2 slots on each root and 27 relays in four regions, every relay ended within 28 ms of its direct delay,
5 ms for each hop included. On 300 nodes, the 74 relays of the 40 ms region had path delays of 44 to 58 ms.

What failed: when 180 nodes joined at once, many chose the same checkpoint source, and then competed for the one
displacement at a root and were refused. The source is now random among the nearest, and a node without a parent
prefers a free slot. That fix was not run at scale.

## Forwarding on small machines

Forwarding now happens on the event loop from memory, sends are coalesced by children per core, reports go up
every 20 ms instead of 2, and gRPC's bandwidth pings are off. These went in together and have no separate
figures. In a profile of a 1-core relay with 2 children during a sweep of 100,000 keys/s (615 samples), applying
took 42%, compaction and flushes 20%, gRPC and TLS 13%, the canary's queries 12%, and the sender threads 4%. So forwarding is
no longer the cost, and I left the collector (serial, 1%) and the compiler alone.

During a compaction, that thread took 50 to 70% of the core. With compaction and digests at a low priority, the
worst 1-core relay's p99 in the headline load fell from 446 to 284 ms. The first run also had a deeper tree, so this is
an upper bound of the gain. The slowest of 27 such relays still had p99 339 ms, against 143 ms for 2-core
relays in the same run.

A parent now counts as lagging when it *receives* frames 0.6 s late, where it was 1 s of apply lag. The
throttling test that took 2.2 s still took 2.1 s; `joining-nodes.md` has the fix.

## Two later bugs

- **An orphan never found a parent.** A search probes its remembered fallbacks first, did not ask them for vacancies, and probes
  no node twice. When the only live root was a fallback and full, the free slots below it stayed unknown. The tree test
  found this on two cores, after the same code had passed on more.
- **A link below about 5 Mbit/s flapped.** The silence timeout counted whole messages, which can hold 768 KiB. It now counts
  received bytes. At 1.5 Mbit/s the disconnections fell from 7 in 63 s to 1 in 56 s, and the relays stayed reachable.
