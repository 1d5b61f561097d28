# The distribution's tail and the origin's outage, on 104 relays

**Question.** The [simulation](distribution-tail.md) blames islands for a slow region of 74 relays, but has no TCP, no disk and no real steal. Does such a region now finish with the others, and does the commit wait for the last site?
What does the log among the roots gain for the headline? And with the origin cut off, how soon do restarted and empty relays answer? One machine has neither the cores for 74 downloads nor real links.
One region has its full size, and the other three have 10 relays each, to save machines.

**Answer.** No region lags any more, and no site was pinned. The rewrite takes **100 s**, and the headline p99 is **333 ms**, against targets of 240 s and 300 ms. The tail has moved into the origin's write path.
This is not the full size: 104 relays, one shard and 200,000 zones, so every store fits its page cache. The old code was not run here, so the run does not prove that islands were the cause.

**Machines.** One API node and three roots of 8 cores; a builder, three brokers and three database nodes of 4; relays of 2, at 20, 80 (74 relays), 150 and 250 ms. TLS, CUBIC and Kafka.
`4e2c393a`, **one run, without `verify`**. The read-back of 99,715 values found no loss, and no answer was wrong or moved back.

```sh
sablewire bench headline --cluster generated --zones 200k --records 60M --probe-port 7000 --subtract-network-delay \
  --timed-rate 6 --warmup 15 --connections 1024 --query-rate 1000 --no-verify
```

## Totals

| p50 / p99, ms | Slowest site | Roots | Reply | Limit | Ratio |
| --- | --- | --- | --- | --- | --- |
| Neighbors' edits | 79 / 274 | 46 / 193 | 28 / 200 | 36 / 78 | 2.2 / 3.5 |
| The giant's edits | 96 / 314 | 57 / 278 | 37 / 272 | The same | 2.7 / 4.0 |
| The giant's settings | 96 / **333** | 58 / 294 | 36 / 292 | The same | 2.7 / 4.3 |
| The rewrite, s | **99.8** | | | 26.9 | 3.7 |

An edit's limit is 7 round trips of 3 ms, two flushes and an echo to all sites of 15 / 57 ms. The rewrite's is 9 s of sorting on 8 cores, then 1,033 MB at the median site's best rate of 58 MB/s.

## Phases

| Seconds from the first byte | Half | 90% | The last |
| --- | --- | --- | --- |
| Upload and sort; load; compilation, beside the load | | | 18.1; 53.8; 56.0 |
| A site has the image's first byte | 57.0 | 58.0 | 59.1 |
| Its last byte | 85.9 | 89.3 | 99.0 |
| A site serves the rewrite | 99.6 | 99.7 | 99.8 |
| Each site's p99 of all streams, ms | 235 | 252 | 260 |

| Region, ms | 20 | 80 | 150 | 250 |
| --- | --- | --- | --- | --- |
| A download, median and longest, s | 21, 28 | 29, 38 | 28, 31 | 27, 41 |
| Copies that entered the region | 2.9 | 10.2 | 2.9 | 4.5 |

| An edit's stage | Write queue | Lock and read | Commit | Build | Edge log | Apply | Change log, for the reply only |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p50 / p99, ms | 2.7 / 451 | 3.2 / 31 | 7.4 / 39 | 3.9 / 29 | 11 / 32 | 0.3 / 3.7 | 9.7 / 296 |

The stages include the burst, which is 8% of the writes.

## What the machines did

| Percent of the median machine | Computing | Probe | Sending | Waiting for disk | Waiting for the host | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| API node | 25 | 0 | 7 | 0 | 10 | 59 |
| Database nodes | 10 | 0 | 8 | 2 | 1 | 80 |
| Builder | 19 | 1 | 11 | 0 | 1 | 68 |
| Brokers | 13 | 0 | 9 | 1 | 1 | 74 |
| Roots | 16 | 2 | 7 | 0 | 11 | 64 |
| Relays | 25 | 6 | 9 | 0 | 4 | 56 |
| Relays, until the last has the image | 42 | 6 | 19 | 0 | 8 | 24 |

A relay's CPU time for the rewrite was 23 s at the median and 33 s at most, and 163 µs for an edit without its DNS and compiler threads.

## Why the last were last

- **The downloads are bound by the relays' two cores.** A download's thread spent about 20 s storing chunks, with 5 s of CPU time. The compiler was each relay's busiest thread, and the last six had 5 to 14% of idle time.
- **The slowest changes were slow at the reply.** They fall into the burst (seconds 0 to 5, up to 400 ms), the giant's switch (770 ms for its own changes), and seconds 27 to 33 and 62 to 71, whose cause is unknown. The API node lost 10 to 17% to steal.
- The edge log was no longer the tail, so the log among the roots was not run.

## Starts

104 empty relays joined at once in 43 to 70 s, with the image. Then 30 relays of the large region were killed together, and timed from `deploy start` until they answered for a small zone.
A reboot is the deletion of the tmpfs file. The origin had been cut off for 12 s, and was idle before that.

| Seconds | 20 restarts | 6 reboots | 4 reboots with an empty disk |
| --- | --- | --- | --- |
| With the origin | 4.8 to 9.1 | 5.2 to 7.6 | 6.9 to 9.5 |
| The origin is cut off | 6.8 to 9.8 | 7.4 to 10.2 | 12.9 to 14.5 |

The target is 20 s. An empty relay's time for the giant was not measured.
