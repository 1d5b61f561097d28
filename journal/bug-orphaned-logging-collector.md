# A logging collector outlived its node and used a whole core

Seen once after a test cluster had been deleted, and then reproduced.

**Cause.** The collector's log file is `/proc/self/fd/2`, the pipe to the agent. If the collector is killed, the postmaster starts another, but by then its standard error is the
collector's own input. The new one copies each line to itself, and never sees the end of that pipe. A running agent notices the end of the log and kills every process of the run, as does the next agent.
So the collector stayed only if the agent died at about the same time, and the node was never started again.

**Fix.** Stopping or killing a node also kills a collector in its data directory that has no postmaster. Under systemd, the unit's control group ends it.

**Not chosen.** A third descriptor for the log file would let the run continue after lost lines, on which the agent's decisions depend.

**Test.** `DatabaseControlTest.endsARestartedLoggingCollectorThatOutlivesItsAgent` failed without the fix.
