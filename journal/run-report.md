# The benchmark's own report of where the time goes

## Problem

The [last run at full size](time-at-full-size-9b5ac332.md) needed three scripts beside `bench`, and files from 340 machines. It also showed three faults of the instrument:

- A probe polled a lagging relay up to six times as often as a current one, which helped to keep it behind.
- Nothing was printed while relays fell minutes behind, and a stopped run wrote nothing.
- The read-back polled sites that were switched off, one after another.

## Samples of the machines

| Option | Verdict |
| --- | --- |
| Each host writes a file, and a script merges them | What we had. It needs a copy from every host and comparable clocks, and a lost machine loses its samples |
| Each probe keeps a history, which the generator fetches at the end | Nothing to show during the run, and a stopped run needs 340 replies |
| **The generator fetches each probe's counters and five metrics of each node every second** | Chosen. One clock and one code path, also for a local cluster, and partial results need no further reply. `/metrics` takes `name[]` for it |

A site's receipt of an image is therefore known to one second. Its switch is timed by a query every 100 ms.
On virtual machines the network device counted no received bytes, so those come from the IP layer.

## The probe's load

| Option | Verdict |
| --- | --- |
| Longer poll intervals for older changes | What we had. The number of pending changes still grows with the lag |
| A limit on the polls | A lagging node reaches the limit, and a current one does not |
| **One constant rate for polls and background queries** | Chosen. Every node gets the same queries a second, and the probe's CPU time becomes a measure of its machine's speed |

On a lagging node, polls displace the background queries, and then become rarer. That can only overstate its latency. The probe itself still gets more requests there,
up to 23 for a change that takes 60 s. Without probes, the generator's own polls are not part of the constant rate.

With five nodes on one busy machine, 2,000 queries a second cost each node 0.13 cores and the probe 0.08. A current node needed 300 polls a second at `--timed-rate 6`.

## The limits

An edit's limit is counted as in the last run, but measured in the same window: seven round trips to the database hosts, two of their mean flushes, and the last reply to an echo.
The echo shares the machines with the load, so a busy system raises its own limit. The rewrite's limit takes the API node's CPU time and the sites' best rate as given.
