# The tail of a giant zone's own edits

**Problem.** On [104 relays](time-on-104-relays.md) the headline p99 was 333 ms. The slow changes fell into the burst, the giant's switch (770 ms) and two episodes without a known cause.

**Method.** `bench headline --zones 20k --records 20M` with TLS, one API node, one builder and 3 ms between all nodes. JFR recorded socket reads, deoptimizations, class loading and collections in both JVMs.
The machine had a load average of 40 to 230, so **counts are firm and times are not**. Each figure is one run.

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| The switch's build read and classified every change since the job began | The builder reads them while the image is distributed, and keeps their names | 7,353 changes in 185 ms | Two short reads, in 12 ms |
| The auditor queued a catch-up build for each page of a zone that was being edited. That is a bulk build without read-ahead, of 7 round trips, and the zone's edits wait for it | One such build in 30 s, and one after the last page | 72 builds in 10 s, for 99 pages | 1 in 5 s, for 49 pages |
| A build without read-ahead probed a packed generation's traits in four round trips | One statement, as the read-ahead already had | 4 round trips | 1 |

The switch's build, from its first attempt until its batch was ready, went from 436 to 153 ms.
The first and third changes make up that gain; the traits' part is about 15 ms. The kept names are used only in a history that descends from their version, and 30,000 simulated schedules passed with them.
The auditor matters only while it reads the giant: soon with 20,000 zones, and rarely with 30M.

## Timed on an idle machine: no result

`5014e5a2` against these changes and the rejected one below, with 50M records and the same delay, on 32 idle cores. Four of six runs exceeded their timeout of 260 s.
In the other two, every stage was slow throughout the load and the distribution, and the settings' stream fell 47 s behind. All bytes pass through the one thread of `delay-packets.c`, which probably saturated, as it may have in the traces.
**So the headline's gain is not measured.** That one pair gave:

| ms | `5014e5a2` | With the changes |
| --- | --- | --- |
| The giant's slowest edit around the switch | 514 | 329 |
| The giant's edits, p50 / p99 | 388 / 862 | 266 / 498 |
| Builders' queue; build, p99 | 167; 207 | 20; 62 |
| Neighbors during the burst: p50 / p90 / maximum | 64 / 101 / 151 | 76 / 107 / 141 |
| The burst's own p99 | 373 | 699 |

The last row is unexplained: it may be noise, or the rejected change. No kept change is on the burst's path.

## Wrong guesses

| Guess | Finding |
| --- | --- |
| The burst's replies occupy the change log's one network thread | They take 4 of its 15 µs for each event, or 5 ms for a full batch. Completing a hot domain's replies on another thread cut that thread's time by 29%, and left the change log's p99 at 148 against 149 ms. Not kept |
| Shenandoah's pacer delays the writers during the sort | It delayed no thread during the burst. In two cycles of the load, it delayed a writer by 12 ms at most |
| Neighbors wait behind the burst in the database | Their commits' mean rose from 5 to 8 ms, while their latency rose by about 80 |
| The switch is slow under the domain's lock | That transaction has 7 round trips and took 90 ms. The build after it took 436 |
| A vacuum of the new segments follows the load | Inserts do not trigger one for that table |

## What stands in the way

- **The burst.** Neighbors' median is 64 to 76 ms during it with the delay, on the idle machine. No one thread or lock stood out in the profiles. The first edits of a packed zone and the upload deoptimize about 10 to 30 methods
  of the write path a second before it, and single recompilations of 150 to 500 ms ran during it. Their share was not measured.
- **The switch** still writes every kept name in one batch, so it grows with the edits during the import: about 110 of the 153 ms. Writing them before the commit [changes the protocol](import-beside-edits.md#not-built).
- **Seconds 27 to 33 and 62 to 71 are still unexplained.** At 26 MiB/s the load causes a checkpoint about every 26 s, and the standbys' restartpoints follow 30 s later, which would fit. That is arithmetic, not a trace. `--set database:log_checkpoints=on` would tell.
- **The settings' stream amplifies a slow episode**, because each of its four settings waits for its previous write.
