# api-6: the copy of a saved request was refused

Found by an independent test (model-run). Five checks ran before the key was looked up.

| Check | Bug | Now |
| --- | --- | --- |
| Mass deletion | api-6, history-3 | The transaction decides it |
| Takeover | api-6, history-4 | The transaction decides it |
| The read limit | storage-10 | A copy reads no names |
| `Sablewire-Deadline` | A lead of the history check | A copy has no deadline |
| The zone is deleted | K38 | A copy is answered from the tombstone |

A keyed write that fails before the lookup says that this attempt was not saved, instead of "nothing changed".

Tests that fail on f822414: three in `RetryGuardTest`, two in `ConfirmationTest` and one in `RollbackTest`. `RetryGuardTest` and the
checker used to accept K38's refusals, and now require the original reply.
