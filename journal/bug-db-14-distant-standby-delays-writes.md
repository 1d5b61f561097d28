# A distant standby delayed every write

- **Found by** an independent test (model-run) of [the fix of K40](bug-K40-durability-between-probes.md). With your own PostgreSQL and an asynchronous standby at a round-trip time of 400 ms in the URL, a write took 802 ms.
- **Cause.** After its commit, a write waited for a new probe of every standby. It needs only one durable copy.
- **Fix.** Probes return the flushed WAL position. The wait also ends when a standby with safe settings has reached the primary's position after the commit (`StandbyProbes`). A standby that is behind is probed again after 2 ms. Without that pause, an independent test (model-run) saw one writer use a third of a core on it.
- **Not chosen.** The first answer alone: the nearest standby may be asynchronous. `sync_state` of `pg_stat_replication`: it needs a privileged role, and its rows cannot be matched with the URL's addresses.
- **Rerun.** With one of two standbys at 400 ms, the median write took 32 ms instead of 807 ms. Writes were still refused after `fsync = off` on the standby with the only copy.
- **Cost.** Without the agent, concurrent writes share one more probe of the primary.
- **Test.** `StandbyProbesTest.waitsForNoDistantStandbyOnceAnotherHasFlushedTheCommit` timed out without the early end. Its other cases require the full wait where no copy is proved.
