# A relay attached to a stalled root

- **Found by** an independent test (model-run). A relay beyond frame retention answered SERVFAIL beside a healthy root.
- **Cause.** A node that is behind the caller reported that it has the frames, which outranked a checkpoint.
- **Fix.** Such a node is ignored when another no longer retains the next frame. After 10 s without frames, an attached relay also moves to a node that is ahead, or takes its checkpoint. Degraded nodes are the last choice for a checkpoint.
- **Test.** `ParentSelectorTest`. The move of an attached relay has no test.
- **Wrong guess.** Ranking by the degraded flag is not enough: a root that is cut off from Kafka and its peers does not know that it is behind.
