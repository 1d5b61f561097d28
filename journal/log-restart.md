# Recovering from a lost tail of the edge log

## Problem

Independent tests (model-run) made Kafka lose acknowledged edge-log records (K1, K2). Edge nodes then applied nothing, while writes got 200,
and the only way out was to empty every node. Nothing identified a log either, so a position in a lost one counted as progress.

## Options

Only the chosen ones were built.

| Option | Verdict |
| --- | --- |
| Append the lost frames again from a frame cache | Other records may already hold their offsets, and a cache may have gaps |
| Continue from the most advanced replica | It may be cut off and unknown. Equal versions do not prove equal keys while a sweep is open, so names could move backward |
| **Begin an empty store, and fill it from the primaries** | The primaries are at or above all that was served, and the fill marker already exists |

| Positions after a restart | Verdict |
| --- | --- |
| They start again, with a log id on every use | Builders, sweeps, the status cache and each batch's read position hold positions. One that is missed makes a replica accept a stale diff |
| Kafka's offset plus a base | Every writer must know the base when Kafka acknowledges, including builders that append directly |
| **Pad the log beyond the lost position** | No holder of a position changes. The cost grows with the loss, so it is limited to 10M records |

## Rules

- A root jumps only to a restart frame above its own position. That frame was appended after the loss, so the fill that follows reads
  the database after everything that the node served. Relays jump by checkpoint, and only to a higher id.
- A low end offset proves nothing, because a deposed leader can report it. An acknowledged barrier at or below an applied position does.
- A root compares its last record again after each new connection or leader epoch, because the log may have regrown past its offset.
- A relay that is ahead of its parent counts as behind until the parent has compared their frames. A mismatch travels to the root in its reports.
- A fill's mark names its log, so a pass that overlaps a restart marks nothing.
- Sequences begin at the log id, so `min_sequence` stays valid.
- The restart frame has format version 2, so that an older root stops instead of diverging.

## What failed

- With a new Kafka cluster and the old roots still running, a root that started later never served, in 2 of 3 runs. The logs show
  `OUT_OF_ORDER_SEQUENCE_NUMBER`. Our inference: the new cluster reused the old producers' ids, and acknowledged a barrier as a duplicate, with an old
  offset. Such a barrier was never renewed; now it is (`StartupBarrierTest`).
- Two roots that detect a loss together both pad and may both append a restart frame. That is harmless, so there is no election.
- Recovery hides a loss from tests that only wait for edits, so `BrokerRecoveryTest` also checks the root's log.

## Costs and limits

- Changes are `pending` for a whole refill, and a node needs space for two replicas. A node that starts meanwhile answers SERVFAIL.
  In `LostEdgeLogTest`, with three zones, the relay followed the new log 0.7 s after the root's detection. With 20,000 zones, four nodes and four writers, edits were
  `in_sync` again 3.4 s after the broker returned (one run). Over three losses, two with a node paused, none of 89,211 answers went backward, and 102 queries got SERVFAIL.
- The build history is lost. A domain whose history has forked gets the database's state.
- At first only edge nodes' own positions revealed a loss, so a node that restarted without the lost records served older data. Now a starting root checks the positions that
  its clients and peers have seen. [The case without a reachable witness](bug-edge-9-unheld-tail-loss.md) is open.
