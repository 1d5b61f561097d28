# Edits of a busy giant

## Problem

On machines 4.5 ms apart, at `f70e5460`, the giant's 130 changes a second took 200 / 600 ms, and its neighbors' 141 / 400. From the code:

| Cause | Change |
| --- | --- |
| A batch of over 8 changes made its domain wait for the confirmation. If that takes over 60 ms, the next batch has 8 again, and the domain keeps waiting | The limit is 64 |
| A transaction with over 8 of its changes sent no hint | Likewise |
| A setting change of a packed zone probed its segments for three traits, one round trip after another, and its group waited | The read-ahead statement has the segments' flags |

## Result

`bench headline --records 200k` on the [emulated sites](colocation.md#measurements), one run each, p50 / p99 in ms. The builder is beside the primary there, so the three round trips cost almost nothing.

| | Neighbors | Giant's edits | Giant's settings | Burst |
| --- | --- | --- | --- | --- |
| Before | 126 / 210 | 158 / 365 | 159 / 446 | 361 / 452 |
| After | 123 / 234 | 151 / 340 | 150 / 457 | 367 / 540 |

**The gain is within the noise.** We had expected the gap to close. A trace showed most of the giant's batches appended 2 to 10 ms after their hints, so the rest is not in the builder.
Its lock allows one commit at a time, which adds half of a 25 ms commit; its replies were 7 to 15 ms later than the neighbors'. About 15 ms is unexplained.
