# K47: tests that were changed after a failure

Found by a review (model-run) of `f822414`. Another compared each change with the current code.

| Change | What holds | Result |
| --- | --- | --- |
| The checker's retries go to the next API node (7890046) | The stall of 14.6 s ended through the client, not the cluster. The project's own client, `HttpTransport`, also moves to the next node. The timeout of 2 s and the limit of 3 minutes are unchanged | Kept, and stated in the [guarantees](../docs/testing.md#workload). A client that stays with a cut-off node waits for the whole partition |
| `AppendFailoverTest` repeats its cuts (fd0dabf) | It repeats only until a cut has hit the appending root, and fails if none does. Every cut must deliver every saved edit, so no failure is retried | As strict |
| The simulated scanner queues at most 128 ranges (88d659a) | `SweepTurn` queues at most 32 for a sweep, so the 2,636 of seed 1489215 cannot occur in a builder. The step limit is unchanged | As strict for real builders. That seed passes in both series, though later changes may have altered its schedule |
| `CompleteOwner` exempts rebuilds and later imports | That is the [documented rule](../docs/architecture.md#changes-of-owner). After the release the check lost another condition | Restoring that condition [showed a wrong answer](review-of-changed-tests.md#weaker-without-need) |
| `ZoneDatabaseTest` allows another number of shards | Adding a shard under load needs that. It still refuses a wrong order, a missing first shard, an inserted shard and a foreign one, and now also an emptied first shard | A change of contract |

**What remains.** The recovery times of the checker are those of a client that changes nodes. The three failures in nine full runs before the release were not examined again.
Tests have also failed now and then since: each `bug-ci-*` file has one cause.
