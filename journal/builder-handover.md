# Handover by a builder that cannot make progress

## Problem

Kafka moves a builder's partitions when its heartbeats stop. A builder that reached Kafka but not the databases kept its
partitions through a 15 s partition, and their changes waited 27 s; cut off from the roots, 13 s. A healthy builder idled meanwhile.

## Options

| Option | Verdict |
| --- | --- |
| Leave the group after a stall | In a database failover every builder would leave, and one shard's outage would stop all shards. Not built |
| Treat the age of the oldest build as the stall | A large build looks the same on every builder, and each handover would discard it. Not built |
| Use the database's role probes and the roots' reports | They use other connections than the workers, and say nothing about the edge log. Not built |
| **Report availability for each logical partition when joining, and let the assignor decide** | Chosen |

A stage (each shard's builds; the appends) that has no success for 400 ms is probed through its own connections. A probe
without an answer makes the builder *suspect* after 200 ms and *stalled* after 900 ms. Partitions move only from a stalled
builder to an available one. The gap between the two timeouts covers builders that notice a shared outage at different times,
and 2 s as a suspect after a stall covers their recovery. The timeouts run from the probe, so a paused process does not stall.

A handover loses nothing: offsets are committed only behind applied events, and the guard rejects a late batch.

## Result

`BuilderHandoverTest`, a silent TCP proxy, one run each on a machine with a load average above 100: the other builder reported all
partitions after 1.8 and 2.0 s (the database and the root). With the only root paused, both builders stall and nothing moves.

## A lost reply to a join

On separate machines, a builder that paused 7 s after all brokers were ready kept its partitions for 7 s. The logs show that neither builder got an assignment
until 15 s after the brokers' return. That is Kafka's timeout for `JoinGroup`: `max.poll.interval.ms` plus 5 s, during which the consumer sends no heartbeats.
A broker's failure makes such a join likely, because it stalls the appends. Why that particular reply was lost is unknown; the run had no Kafka log at level INFO.

| Option | Verdict |
| --- | --- |
| Lower `max.poll.interval.ms` | The timeout stays above 5 s. Not built |
| Replace the consumer when a join takes long | It would drop the partitions and their builds in each broker outage. Not built |
| **While joining, keep a request for a committed offset in flight** | Chosen. It waits behind the join with the ordinary request timeout, which closes the connection |

With the coordinator paused during a join and a builder paused 7 s later, changes waited 7.8 to 8.1 s in four runs before, and 1.6 and 1.2 s after.
