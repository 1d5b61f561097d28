# A running builder never filled a log that an empty root began

- **Found by** an independent test (model-run). Kafka and every root lost their data. Roots then answered SERVFAIL and relays old data, while writes got 200, in 4 of 4 runs.
- **Cause.** An empty root begins the new log at position 1, and `MonotonicStore`, `OpenWorkPoller` and `StatusReader` kept positions of the previous log.
- **Fix.** Read replies name their log. `StoreClient` refuses a reply from a log below the highest that it knows, and all three drop their positions when that id rises.
  The refusal keeps a backfill from comparing with a root on the previous log and marking the new one as filled. Batches lost their read position too ([K42](bug-K42-edge-corruption.md)).
- **Test.** `LostRootsTest.refillsTheStoreWithoutARestartOfTheBuilder`, seen failing.
- **Rejected.** Padding the new log beyond the clients' positions. It is limited to 10M records, which a busy cluster appends in about 8 hours.
- **A second bug**, found by an independent test (model-run) of this fix: the new log's sequences began at 1, so `min_sequence` could read backward on a relay that was cut off.
  A root now restarts an unfilled first log when a client or a relay reports an earlier one. The same test checks the sequence, and was seen failing. [The database](bug-edge-9-unheld-tail-loss.md#when-every-node-has-restarted) is such a witness too.
