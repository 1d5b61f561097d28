# Partition counts

## Problem

The change log has 16 partitions. Fewer could batch better in Kafka, and more would allow more builders.

## Measurement

A build that read the count from a property. Each row is a new default cluster on 28 cores, after 25 s at 3,000 changes/s:
`bench steady` for 10 s, then `bench throughput --rate 20k` for 10 s. **One run each**, with a steal of 0.1 to 1.2 and JVMs that
were still compiling, so all rows are slower than a warm cluster. At 20,000/s each was working off its warm-up's backlog, so that rate is its capacity.

| Variant | 920/s: p50 / p99, ms | Brokers' cores | Saved/s at saturation | Brokers' cores |
| --- | --- | --- | --- | --- |
| 4 partitions | 27 / 61 | 4.0 | 25,800 | 2.6 |
| **16 partitions** (steal 1.2) | 40 / 81 | 3.9 | 27,300 | 2.5 |
| 64 partitions | 26 / 64 | 4.1 | 24,600 | 3.4 |
| 16, with the [earlier heap and trim options](garbage-collector.md#huge-pages-and-native-trims) | 34 / 76 | 4.0 | 25,700 | 2.9 |
| 16, with 8 write threads, 17 replica fetchers and huge pages for malloc | 36 / 68 | 4.2 | 27,000 | 3.2 |

## Decision

16 stays, and none of the last row's changes is adopted. The latencies follow the host's steal, not the variant: hints take the
change log off the path to the edge. The one effect that has a mechanism is the brokers' CPU time at saturation, a third more with 64
partitions. The heap options show no gain beyond this noise; they stay because the trims blocked for measured times, and the huge pages cost little memory.

## More than 16 builders

| Option | Verdict |
| --- | --- |
| A new topic with 256 partitions | Products would have to change their topic, and builders read both. Not built |
| Always 256 partitions | Too expensive at low rates; see below |
| **Grow the topic in place on request** | Builders already forward an event from the wrong partition, so nothing migrates |

Nodes take the count from Kafka. The group's leader sends it with each assignment, so all builders route alike and no event is
forwarded in a loop. A new count revokes every partition once, because the domains behind each offset change.

Three brokers, one builder, a load average of about 100 on 32 cores, one run each. The change log is replicated, not fsynced.

| | 16, one leader | 256, spread leaders |
| --- | --- | --- |
| Brokers at 920 changes/s, cores | 1.28 | 3.15 |
| The builder's consumer at 920 changes/s, µs a change | 82 | 136 |
| Brokers at an offered 6,000/s, µs a change | 216 | 496; it saved only 4,600/s |

## Assignment by shard

Each builder used to read and listen to every shard, so groups shrank and hints were decoded by everyone as the cluster grew.
The assignor now swaps partitions while that concentrates builders on shards. Cutting the sorted partitions into blocks is simpler,
but would move healthy partitions whenever a builder fails. Swaps happen only in a rebalance that reacts to no failure.
What remains all-to-all is one probe of each shard every 400 ms, which lets an idle builder know whether it can take over.

Audit and backfill list only owned partitions. The orphan scan follows key order, which is unrelated to partitions, so one builder
runs it for all and repairs any domain; its pass does not shorten with more builders.
