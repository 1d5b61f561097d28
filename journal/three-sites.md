# An origin on three sites, on separate machines

**Question.** With sites 20 ms apart, how long does an edit take with each edge log, and how long is the gap when a whole site loses power, is partitioned or is cut off one way, at 10,000 changes/s?
One machine cannot say: a kill keeps its page cache, so no unflushed write is lost, and its nodes share their cores and their disk.

**Answer.** An edit takes 148 / 276 ms with Kafka, within the target of 180 / 300. A site that is known not to have the primary costs 2 to 3.5 s. **The primary's site costs 21 to 55 s of slow and refused writes, against a target of 5.**
No run lost a change, moved a name back or needed an operator, and `verify` was clean after all five.

**Machines.** Each site has two virtual machines of 8 cores: one for the database and etcd, and one for a broker, an API node, a builder and a root. The generator is a seventh, beside the first site.
TLS, CUBIC and 20,000 zones. Traffic passes through tunnels that use those cores. Runs 3 and 4 had other machines than runs 1 and 2, so the pairs cannot be compared. **Each figure is one run or one fault.**

```sh
sablewire bench steady --cluster generated --zones 20k --probe-port 7000 --timed-rate 50 --warmup 40 --duration 30 --no-verify
sablewire bench throughput --cluster generated --zones 20k --rate 10k --request-timeout 1500 --probe-port 7000 --timed-rate 20 --query-rate 5000 --connections 4096 --warmup 25
```

## At 920 changes a second

| p50 / p99, ms | Visible | Reply | Commit | Build | Edge log | Change log | Steal, cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `9b5ac332` ([baseline](time-at-full-size-9b5ac332.md)) | 436 / 873 | 209 | 50 | 101 | 115 | 94 | |
| `fa7456a5`, Kafka | **148 / 276** | 142 / 237 | 27 / 44 | 3 / 16 | 84 / 188 | 73 / 128 | 1.2 |
| `e5809159`, the log among the roots | **96 / 499** | 124 / 430 | 27 / 74 | 3 / 56 | 22 / 137 | 41 / 243 | 3.0 |

The limit is about 70 ms. The second run's tail is in every stage, and its generator was up to 0.8 s late, so it probably measured its hosts. Its change log was faster because Kafka's leaders then followed the primary.

## Faults at 10,000 changes a second

Each fault lasted 10 s. A root that cannot be reached is timed for 2 s more, so no gap can be below about 1.7 s. Times above 1 s can be overstated by a quarter.

| Run | Fault | Slowest change that was not refused, s | Until the median was below 1 s again, s | Refused in the run |
| --- | --- | --- | --- | --- |
| 1: `fa7456a5`, Kafka | Partition of the first site, with the primary; it began before the window | | About 20 | 66,430 |
| | Partition of the second site | 3.8, and 4.8 at its return | 4 | |
| | Partition of the third site, and before the recovery one way from the first | 56 | 60 for both | |
| | One way, toward the second site | 7.5 | 6 | |
| | Power loss of the first site; of the second | 1.8 each, and 3.1; 2.6 at their return | 2; 0 | |
| | Power loss of the third site, with the primary | 36 | 44 | |
| 2: `e5809159`, roots' log | Partition of the primary's site | 19 | 38 | 55,704 |
| | One way, from another site | 2.9, and 3.4 at its return | 4 | |
| | Power loss of the primary's site | 19 | 36 | |
| | Power loss of another site | 1.8 | 0 | |
| 3: `89d7c950`, Kafka | Partition of the primary's site | 56 | 55 | 418,219 |
| | Power loss of the next primary's site, 45 s after that healed | No write for 31 s | 62 | |
| 4: the same, with `-XX:CICompilerCount=2` | Partition of the primary's site | 28 | 38 | 1,937 |

Run 1 lost most of its logs with the power, so the primary's site is not known for its partitions of the second and third site, or for its one-way faults.

## Why the primary's site is slow

A standby was promoted after 1 to 2 s, so the election is not the cause.

- **Our first guess was wrong:** a storm of TLS handshakes. The generator has a few HTTP/2 connections.
- **The next site's machine saturates for over 30 s**, at 750 to 800% of its 800. About half is the C2 compiler, in all four JVMs. Writers and builders follow the primary, so that site's have never run the hot path, and errors deoptimize the rest.
  Before the fault, the same machine used about 300%.
- **Retries multiply the load.** Each write is sent again after 1.5 s, so the offered load stays above what the cold site can take.
- **[Three faults of the client](sites.md)** were fixed before run 3, which was no better. Its machines were still behind at the end of their warm-up, so they had less reserve.
- **Fewer compiler threads** gave far fewer refusals and the same 38 s. That is one fault against one, so the flag is not a default.

**A replaced primary copies the whole database before it votes again.** In run 3 that copy had not ended after 45 s under load. The second fault then left one node, which rightly saved nothing until the first had a copy.
So after each failover a shard has no spare node for as long as a copy takes.

Next: keep the other sites' writers and builders warm with a small share of real work, or with ahead-of-time profiles; do no work for a request that was reset; and repeat this with a machine for each role.

## After batches that grow

**Question.** Runs 3 and 4 had transactions of at most 256 names, which [can cap a shard near this rate](review-of-write-path.md). Does the recovery get shorter now that they grow with the backlog?

One more partition of the primary's site, with `f454b0ce`, Kafka and a third set of machines: the median was below 1 s again after **21 s**, the slowest change took 23 s, and 20,383 were refused. `verify` was clean.
That is shorter than any earlier recovery from this fault within a window, but the machines differed, so the fix's own gain is unknown. The next site's machine again went from 260% to 780% of its 800. The former primary installed its copy 23 s after the partition healed.
