# What targeting and merging gain

Two switches exist for this comparison:

- `--always-full` on builders classifies every change as a full build.
- Commit `eb5b840` has a system property, `sablewire.noMerging`, that gives each event its own build. The next commit
  removes it, because no user would want it.

Both ran on 32 cores, with other clusters idle beside them. Warm-up was cut short by an overloaded start, so only the
alternating pairs are comparable.

## Targeting (`46d829b`)

| | Targeted | Always full |
| --- | --- | --- |
| `steady`, zones of 13 records on average: p50 / p99, ms, two rounds | 22.5 / 38, 20.7 / 32 | 24.5 / 46, 22.2 / 36 |
| `setting-flip --records 1M`, one run: most rows read for a build | 0 | 16,265,816 |
| The same: cores | 3.7 | 10.7 |
| The same: p50 on the giant, ms | 17.6 | 31.3 |

On small zones targeting gains under 2 ms. On a giant it saves a sweep that never ends, because each flip extends it. We expected
flips to take seconds without targeting; they do not, because a sweep's opening batch carries the settings.

## Merging (`eb5b840`)

`burst`, three alternating rounds:

| | Merging | No merging |
| --- | --- | --- |
| Batches for 10,000 edits | 44, 77, 71 | 208, 365, 240 |
| Visible after the last reply, ms | 27, 57, 62 | 25, 44, 18 |

We expected 10,000 batches. But a build plans from all `changes` rows since the store's version, so the database merges
even when the queue does not. The queue's merging cuts batches by a factor of 3 to 5 and gains no latency.
