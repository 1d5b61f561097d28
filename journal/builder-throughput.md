# The builder's cost for each change

## Problem

At 920 changes/s the builder was the most expensive role, and eight builders were no faster than two.

## Method

One builder of a small cluster, 20,000 zones, Zipf traffic. CPU time and context switches for each thread come from
`/proc/PID/task/*/schedstat`, without the JIT compiler's threads, and PostgreSQL's are split by `application_name`. The machine had a
load average of 60 to 140 on 32 cores, so counts are reliable and CPU times are about twice a quiet machine's. One run each.

## Findings

The profile was flat: no method of ours had more than 2% by itself. The cost is per *group*, not per change. At 920/s the
builder ran 478 groups a second of 1.9 changes each, and a group (a transaction, two store calls, a produce request, about 10
wake-ups) cost 3 ms in the builder, 0.8 ms in PostgreSQL and 1 ms on the root. A change in a large group cost 0.06 ms in the
workers, 0.055 ms in PostgreSQL and 0.03 ms on the root.

That first cluster was `--small`, whose JVMs use only the C1 compiler, which was noticed late. Rows below say *C1* or *C2*.

## Roofline

| For each change in a large group | Least possible | Measured, C2, 12,000/s |
| --- | --- | --- |
| Builder CPU | About 10 µs: decode 250 bytes of JSON and three rows, compile, encode | 78 µs: workers 25, consumer 22, GC 8, store and log clients 17 |
| Builder wake-ups | About 8 for each group: 0.07 | 0.30 |
| Primary | Five index descents at 2 to 3 µs, or none on a standby | 22 µs |
| Reads on a root | State and name: two gets; one for a pipelined domain | Two, and one more by the outbox: 23 µs with the RPC |
| Bytes | Event 250, rows and keys about 400, batch about 150 | Not measured |

The least values are estimates. The builder is still several times above them, spread over libraries: Kafka's client, JDBC, gRPC and
protobuf. On separate machines with eight shards and TLS it used 90 to 117 µs at 50,000 changes/s, and 52 µs at 150,000.

## Changes

| Change | Its own gain |
| --- | --- |
| An interval between groups; settings join edits | 920/s on a quiet machine: 845 to 495 groups/s over two builders. The queue adds 1.4 ms, and the edge log, with fewer requests, takes 1.4 ms less |
| Confirmations linger for 20 ms | 920/s, C1, with the interval: the store client's thread 458 to 180 µs a change, and 31 on the new thread |
| Pauses between polls | 920/s, C1: the consumer 427 to 133 µs a change, 615 to 173 wake-ups a second |
| Only unexpected names are read again | A busy zone made 7 of 10 groups read all their names twice. PostgreSQL 55 to 51 µs, within the noise |
| No domain key for an edit, no state for a pipelined domain | One get of four for each batch, two if pipelined. The root's CPU time did not show it (32 and 33 µs, C1) |
| Confirmation by the root's last rejection | 6,363 to 1 state reads a second at 10,000/s. The root's read threads 22 to 19 µs a change, C1 |
| Quiet domains read a standby | 8,000/s: builds cost the primary 51 µs before and 24 after. At 10,000/s, 76% of the builds went to standbys and 7% of those were repeated |
| Busy domains skip built changes and names | Before, the primary returned about 1.35 `changes` rows for each change. After, on one hot zone, 1.01. The loads differ |
| A hand-written name check, and parallel decoding of large polls | The regular expression and streams were 3% of the builder. Not measured afterward |
| An index of offsets; timed waits instead of 25 ms polls | Removes a scan of up to 240,000 entries under the lock, and 320 wake-ups a second for each shard. Computed |
| Builders spread over the roots by member index | With a random choice, the busiest of three roots has four of eight builders on average; now three. Computed |
| The orphan scan lists new zones again | After 20,000 zones were created it had followed them one by one for minutes, with 0.15 cores and 950 wake-ups a second |

The first seven together, on a quiet 32-core machine (`bench steady --zones 10k --warmup 30 --duration 15`, default cluster, against
`15c9f77`, three alternating runs, JIT time included):

| | Before | After |
| --- | --- | --- |
| Builders' cores | 2.46, 2.49, 2.00 | 1.74, 1.45, 1.52 |
| Cluster's cores | 10.9, 11.3, 9.9 | 9.4, 8.1, 8.7 |
| p50, ms | 12.0, 13.3, 11.0 | 12.6, 10.9, 11.7 |
| p99, ms | 18.9, 22.2, 18.5 | 19.5, 18.2, 19.6 |

## The length of the interval

Once the API paced its commits too, intervals of 0, 3 and 8 ms were compared at 920/s: 171, 159 and 65 groups a second, and 0.53, 0.54 and
0.46 cores for one builder, with the other roles unchanged. The load average was 130 to 155, which merges work by itself, so this does not show
whether 3 ms still pays on a quiet machine. It does show that 8 ms saves little for 6 ms more in the queue. 3 ms stays.

## Not built

| Option | Why not |
| --- | --- |
| A cache of domain states | The diff needs the name's value from the same call, so no round trip goes. The states that would hit are in the root's memtable, and busy domains already continue from their own batch |
| Writing names without reading them | Would remove the last get, but an edit that changes nothing must write no key |
| Trusting events instead of `changes` rows | A forged event could narrow a build |
| Ending the transaction in the next group's round trip | One wake-up for each group, for a snapshot that stays open while idle |
| A decoding thread for each partition | Each would need its own consumer and fetches, which cost more than decoding |

## Corrections on the way

- Skipping the domain key was first tied to the planned scope. The test that narrows each planner rule showed that a wrong rule
  for status changes would then leave wrong bytes, where it had been harmless. The skip now depends on the kind of the changes.
- A lagging standby made the retry read the store first, and with it its whole group. Under load nearly every group has such a retry, so it now
  escalates in two steps.
