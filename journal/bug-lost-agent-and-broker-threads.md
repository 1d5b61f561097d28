# An agent or broker ran on without one of its threads

Found by reading (model-run); no trigger is known.

An unchecked exception silently ended a probe or the partition recovery, and the process still looked ready. The agent now halts on any uncaught exception, and a broker on one in its own
watches, so that systemd restarts it. `CriticalThreadsTest` runs a failing watch in a process of its own. `AgentProgramTest` does that for the agent's handler, and fails without it.

The launcher also renamed its files and a new data directory without flushing their directory. It now does. `DirectoryFlushTest` records the flushes, and failed without them. It stages no power loss, and does not check that `DatabaseDriver` uses that rename.
