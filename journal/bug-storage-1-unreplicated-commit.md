# A builder published a commit that no standby had

Found by an independent test (model-run).

**Symptom.** After SIGKILL to the postmaster and a failover, the domain was `failed` with "History forked", and later saved edits were never served.

**Cause.** `Shard` assumed that every visible commit is replicated. PostgreSQL ends the wait for a standby, and shows the commit, when the postmaster
dies or the session is terminated or cancelled. Nothing proved either that the server was still the primary.

**Fix.** `ConfirmingProxy` wraps each pooled connection to a primary, and withholds a statement's result until `ReplicationBarrier` has committed an
empty record that started later. Its acknowledgement proves both properties without a clock. Concurrent readers share one commit on one session, and a
snapshot is confirmed once. The barrier must come from the same server start and timeline as the reader's connection. A commit that returns a warning,
as a cancelled wait does, is confirmed too. Transactions that commit a row opt out with `getUnconfirmedConnection`; `WriteTransaction` confirms when
it changes nothing, which covers refusals and idempotent replies.

**Not chosen.** Comparing LSNs in `pg_stat_replication` writes nothing, but needs a privilege, and an idle, replaced primary would pass. Confirming at
`close` misses callers that act on a result earlier.

**Wrong guess.** The first version made an idle builder commit continually, which `keepsStandbyRunningWhenTimelineForksWithinRecordAtSegmentBoundary`
showed. I blamed only the poll of the partition map, and the test failed again: the builder's liveness probe committed too. The poll now confirms only
a changed map, and the probe nothing.

**Test.** `ConfirmedReadTest`: all five methods fail with the confirmation disabled and the old per-connection commit restored. The reproducer holds
(one run, 10 trials).

**Cost.** `bench steady --zones 5k --warmup 15 --duration 15` and `bench throughput --zones 5k --rate 10k --warmup 20 --duration 15` on 32 otherwise
idle cores, on the fix's commit and its parent in turn. Median and range of three runs, in ms:

| Load | p50 before | p50 after | p99 before | p99 after |
| --- | --- | --- | --- | --- |
| 911 changes/s | 16.3 (16.3 to 19.1) | 18.6 (18.6 to 19.8) | 29.3 (25.6 to 35.4) | 29.6 (28.9 to 33.5) |
| 9,970 changes/s | 40.8 (39.2 to 42.6) | 42.4 (41.8 to 43.3) | 66.1 (63.6 to 83.7) | 71.8 (70.1 to 73.0) |

The p50 medians rose by about 2 ms, within the earlier range. Not measured: the saturation rate, API reads and moves. Each barrier uses a transaction
id, and the primary answers no read while no standby runs.
