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
