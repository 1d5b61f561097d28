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
