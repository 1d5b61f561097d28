# A first batch of a previous log was accepted in the restarted one

- **Found by** a review, as a lead: a builder is paused between a build and its append while the log restarts.
- **Cause.** The guard compares parent ids. A domain's first batch has no parent, and no domain has a batch in a restarted log. So that batch, and those that its builder had chained to it,
  were accepted. They set the sequence back to 1, which breaks `min_sequence`, and could bring back an old failure flag, with which the backfill counts the domain as filled.
- **Fix.** In a restarted log, a batch whose sequence is not above the log's initial sequence is rejected. Builders already number their batches from it. Logs of `f822414` have none, so all releases agree on them.
- **Test.** `LogChangeTest.rejectsAFirstBatchThatWasBuiltOnThePreviousLog`, seen failing. It was not staged with a paused process.
