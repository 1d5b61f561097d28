# Changes were in sync while every node answered SERVFAIL

- **Found by** an independent test (model-run). It happened throughout a refill.
- **Cause.** Reports and the admin endpoints ignored the fill marker.
- **Fix.** An unfilled node reports position 0 for status, and its admin endpoints answer 503. It still counts as serving, because pacing, checkpoints and the choice of a root depend on that during the fill.
- **Test.** `LogChangeTest`, `LostEdgeLogTest`.
