# Three leads in edge nodes

All were found by a review.

| Lead | Cause | Fix | Test |
| --- | --- | --- | --- |
| Stale cached frames | Frames beyond the replica's position survived a start without being compared with the log. A later replay, or a peer root, could apply them after the log had replaced them | A start deletes the cache if it has such frames, or another frame at the replica's position | `EdgeStoreTest.replaysIntoAnUnflushedReplicaAndDeletesTheFramesAfterAGap`, seen failing |
| A root that never reached a peer was not counted | It announced itself only on its connections to peers | Its start-up barrier names it, and it repeats that every 10 s while a peer is disconnected. Only serving roots note it, so that a replay brings back no retired root | `CutOffRootTest.isCountedByAClientOfAnotherRootThatItHasNeverReached`, seen failing |
| `keys?name=` listed all keys | Empty counted as absent | 400 | `EdgeTreeTest`, seen failing |

`replaysCachedFramesOfTheSameLogUpToTheFirstGap` now writes its frames again after the mismatch, which deletes them.
