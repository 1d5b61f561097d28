# Relay tree, status and digests

## Choices

- **The tree forms itself.** A configured topology needs an edit for each new site. A node instead
  descends from the roots to the first level with a free slot, and takes the first reply. It does not
  rebalance: after a root returns, it stays without children until the next failure or join.
- **Senders read a frame cache on disk**, not a queue per child. One mechanism serves a current child
  and one that was away, and a slow child holds no memory.
- **Status is a minimum and a count**, at most every 2 ms per link. Clients hold one stream per root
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
