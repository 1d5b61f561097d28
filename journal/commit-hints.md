# Hints after the commit

## Problem

On the baseline, an event needed about 3 ms at the median, and 11 to 32 ms at p99, to pass through the change log. The
builder does not need the log to start: it takes the scope from the database.

## Options

| Channel | Verdict |
| --- | --- |
| A stream from API nodes to builders | Needs a new address list, a listener and credentials. Not built |
| `NOTIFY` inside the write | One lock is held until each commit ends, which would serialize the waits for the standby. Not built |
| **`NOTIFY` from a separate thread after the commit** | Uses the connections, TLS and failover that both roles have |

A hint queues work without an offset. When the event arrives and that work is unfinished, it adds only its offset, so
the change is built once. The simulation sends hints too.

## Measurements

`bench headline --records 6M --warmup 25` on commit `a5463e1`, 32 cores. p50 of all changes:

| | p50, ms | Time that the CPUs waited for the host, s |
| --- | --- | --- |
| Hints (default) | 24.9, 26.3 | 17, 48 |
| `--hint-rate 0` | 32.2 | 217 |

The run without hints had a much busier host, so this does not establish a gain. In the runs with hints the median is
no better than the baseline's 25.8 ms, although events then needed up to 8 ms in the change log where the baseline needed
up to 2. An earlier comparison at a load average of 38 to 83 favoured no hints, 32 against 47 ms, and was noise too.

A clean comparison, `bench steady` on `46d829b` in three alternating rounds without steal, gave p50 / p99 of 19.2 / 30,
17.7 / 28 and 17.1 / 34 ms with hints, and 20.9 / 37, 20.9 / 36 and 19.3 / 39 ms without. Hints gain 2 to 3 ms and stay on.

## The driver's wait

A trace of the scheduler showed the listener wake for a hint, sleep for 1.15 ms and only then queue it. After a notification,
pgjdbc 42.7 reads with a 1 ms timeout to see whether more follow, and starts again if one does. Under load it therefore returns only at a gap
of 1 ms. It means to do this once a second, but does not record the time when the read times out.

`HintChannel` first set that time by reflection, which the figures below measure. Once the pools needed their own socket factory
to close TLS connections, the reflection was removed: `SocketGroup` fails a read with a 1 ms timeout at once if no byte is available.
That uses only public API, and a driver that polls differently costs the millisecond instead of failing to link.

At 920 changes/s, the part of the median that no stage accounts for fell from 6.3 and 4.8 ms to 3.4 and 4.0 ms, in two windows each. Beside a rewrite,
[alternating within a run](sweep-pipelining.md#alternating-within-one-rewrite), the wait added 11 ± 4% and 4 ± 2% to small zones' median.

## Several changes of one domain

A domain with more than one change in a transaction got no hint, to spare the rate in a burst. But a busy zone's writes merge exactly when a commit
is slow, so its slowest changes also took the change log. The limit is now eight. From the commit to the builder, for edits to the giant beside its rewrite, on 23 saturated cores:

| | Mean, ms | Mean for the slowest 2%, ms |
| --- | --- | --- |
| One hint in half of the seconds, eight in the others | 1.7 | 4.3 |
| Eight | 1.0 | 1.7 |

The effect on the total median was +1 ± 4%, so none was shown.

## A stream instead of `NOTIFY`

**Problem.** At 920 changes/s, `NOTIFY` cost a transaction for each of 640 commits, and woke every listening backend, those of the request rates too: 6,100 of the cluster's 80,000
context switches a second. Across three sites a hint took a round trip. Any database user could send one, so it [proved nothing](replication-barrier.md). And the builder's timer then regrouped what the writer had just grouped.

| Option | Verdict |
| --- | --- |
| **Builders subscribe to the API nodes' admin ports** | The forwarding transport and token, and one more flag. Each builder gets only its partitions, at any rate |
| One process for the writer and the builder | Not built. The hop that it saves takes 0.2 ms and one wake-up, and a build that exhausts the heap would stop the API |
| No hints | Not built again. An event takes 35 ms through the change log across three sites, and its build needs the barrier |
| One event record for each transaction | Not built; see below |

Each row adds one step. `bench steady --zones 5k`, one run each, on 32 cores at a load average of 60 to 190, so trust the counts and the medians of single stages.

| Step | Transactions/s | Builds/s | Switches/s | Its stage, p50, ms |
| --- | --- | --- | --- | --- |
| Before | About 640 | 475 | 84,000 | |
| The stream | About 640 | 494 | 81,900 | Hint: 0.49 to 0.21 |
| [No barrier](replication-barrier.md) | About 640 | 420 | 62,400 | Build: 2.6 to 2.0, at twice the load |
| A hint starts its group at once | About 640 | 650 | 68,500 | Builder's queue: 1.6 to 0.10 |
| [One writer](colocation.md) | 250 | 411 | 54,700 | Write queue: 1.3 to 2.1 |

Without its timer the builder does more work until there is one writer, so those two steps belong together. The timer remains for events without a hint, such as the products'.

All steps together, on an idle machine with 32 AMD EPYC cores: `bench steady --zones 5k --timed-rate 20 --warmup 45 --duration 15`, three alternating runs, median and range.

| | p50, ms | p99, ms | Cores | Reply, p50, ms |
| --- | --- | --- | --- | --- |
| `c5aa96b1` | 17.2 (16.6 to 17.3) | 25.6 (23.7 to 26.1) | 8.7 (8.5 to 8.7) | 7.9 |
| `e0d88134` | 14.0 (13.5 to 14.4) | 23.3 (22.2 to 23.7) | 5.8 (5.8 to 6.2) | 9.3 |

### One event record

We expected the change log's cost to follow its records. It follows its requests: one broker leads all 16 partitions, so a transaction is already one request.

- A record must stay within one builder's partitions. With the topic cut to two partitions, which is the best that it could do for two builders, the brokers used 1.02 cores instead of 1.15, in single runs at different loads.
- At 12,000 changes/s, JFR puts the encoding and decoding of events and hints, and the producer's work for each record, at about 20 µs of a change's 860.

That does not pay for a second format, an upgrade order, and offsets that no longer belong to a domain's partition.
