# K45: the checker was throttled until `PromisesTest` passed on two cores

Found by a review (model-run) of `f822414`. [Two cores](two-cores.md#starved-virtual-threads) has the failures and the change, 54d4bc6.

**What holds.** `Tasks` still starts one task for each core and then waits for 0.2 ms. On two cores that lowered the saved writes from 64 to 46 a second, and the DNS reads from 37 to 17.

**Why it stays.** The failures came from the checker: its own threads did not run, so that attempts with a timeout of 2 s lasted up to 110 s. Undoing the change would bring those back, and test nothing more of the cluster.
The rates, permits, timeouts, seed and checks are as before it, and `Tasks` and `PromisesTest` have not changed since the release. The only change to the checker since then [made it stricter](review-of-changed-tests.md).

**Measured.** One run of `PromisesTest` on 32 shared cores, at a load average near 200, passed with 24,565 saved writes and 31,297 DNS reads in 182 s: 135 and 172 a second.
The limit on 32 cores is 160,000 tasks a second if the timer is punctual.

**What guards the load.** The test requires 3 faults and 2,000 saved writes, and `Report` requires each kind of read. A minimum rate would be an assertion about speed, so none was added.

**What remains.** No run on two cores has followed the correctness fixes. The margin there was 32 of 40 s for the first import of the giant zone, and [imports have become slower](cost-of-fixes.md).
An import that times out is repeated, for up to 3 minutes, so the test may fail on two cores.
