# The backlog of a failover counted as overload

Found in a fault run on 16 machines (model-run): a paused primary caused 429 for 5 s at 10,000 changes/s.

**Cause.** `OverloadDetector` took a queue for draining only if it shrank by a tenth in each half second. After a stall of 2 s that needs 40% more capacity than the load, and at once, from a
primary with cold caches. Once it refuses, the limit stays until the backlog is gone. This is a cause that needs no particular machine; whether it was the only one in that run is unknown. The lock
timeouts in that run's log are probably those of 100 ms in `LOCK_WAIT`, behind the backlog's large batches.

**Fix.** After a stall that follows fast writes, the backlog may grow by half for 4 s, and must then shrink by 6% of its first size in each second.

**Test.** `OverloadTest.admitsTheBacklogOfAFailoverThatDrainsSlowly` failed for all four outages from 1.2 to 4 s, with 20% more capacity than load. Two other cases show that overload after a failover is still limited.

**A primary cut off from the API nodes** took 5.2 s in that run. Without load, on one machine, the first edit was saved 2.8 to 3.0 s after the cut (4 trials), which is about the probe's interval and its two
timeouts, and one poll of the agents. That was [shortened later](bug-K20-database-recovery-times.md).

**Cost.** A backlog that neither grows nor shrinks after a stall is limited after about 14 s instead of 1.5 s. The run on 16 machines was not repeated.
