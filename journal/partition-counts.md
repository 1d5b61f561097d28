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
