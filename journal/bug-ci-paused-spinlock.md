# A test paused a WAL sender that held a spinlock

- **Found by** CI. `DamagedWalTest.copiesFormerPrimaryWhosePagesAreAheadOfItsDamagedWal` lost its connection after 140 s. The primary logged `PANIC: stuck spinlock detected at WalSndWakeup`.
- **Cause.** The test sends SIGSTOP to the WAL senders at any instruction. One held its spinlock, so every flush waited for it. The product was not involved.
- **Fix.** `TestShard.pauseServerProcesses` resumes a process that `/proc/PID/syscall` shows outside a system call, and stops it again. The tests' limits, loads and assertions are unchanged.
- **Test.** The race was seen once, and was not reproduced.
