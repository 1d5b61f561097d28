# A query flood stopped a relay's replication

- **Found by** a benchmark, and reproduced with a script: a relay on one core with an 8 MiB cache, two flooding senders, and two writes of 500 records a second.
  At f822414 it kept up for 80 s. RocksDB then logged `Stopping writes`, and the position stayed the same until the run ended.
- **Cause.** Compaction ran as `SCHED_IDLE`, and got almost no CPU time. The limit on the query threads' priority did not help it.
- **Fix.** `StarvationMonitor` gives compaction the default policy at 12 files in level 0 or a lag of 2 s. At that lag queries lose their priority too. A process that may not undo `SCHED_IDLE` does not use it.
- **Test.** The same script held for 100 s without a write stall, on a less busy machine. `StarvationMonitorTest` covers the switch on lag, and timed out when the monitor ignored the lag; the file count has no test in CI.
- **Cost.** Queries are slower on a node that is behind.
