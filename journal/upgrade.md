# The upgrade from b055e2c

## Problem

The changelog had collected four rules about the order of an upgrade, and nobody had run them together.

| Constraint | Reason |
| --- | --- |
| Edge nodes before builders | An old edge node omits a new field of a sweep, and cannot append for a builder |
| API nodes before builders | They migrate the schema |
| API nodes before database nodes | The agent needs `remote_apply`, which `update_zone_settings` enforces only after the migration |
| Database nodes before coordinators | Patroni uses etcd's v2 API |

The changelog began with the API nodes. But after their migration an old builder cannot restart, and hundreds of edge nodes can take hours. So the edge nodes now come first.

## Run

`scripts/test-upgrade.sh` with TLS, three nodes of each role and three relays, on one machine that other work kept busy. Four clients wrote 20 to 30
names a second together, and retried after 2 s. The target was ae465a4.

| Step | Writes | Longest write, ms |
| --- | --- | --- |
| Before | 397 | 627 |
| Edge nodes | 1,673 | 286 |
| API nodes | 1,736 | 300 |
| Builders | 1,920 | 158 |
| Database nodes | 52 | 7,600 |
| Coordinators | 453 | 118 |
| Brokers | 1,123 | 402 |

Nothing broke: all six edge nodes served all 7,354 names, and `verify` found no difference. The old release's checker ran beside the first two steps, with 26,108
saved writes. It reported only `ISOLATION`, at 30 s: it waits for every edge node, and was not told of their restarts.

A second run, to main just after f22a16f, served all 5,833 names. Its longest write took 8,859 ms at the database nodes and 330 ms elsewhere. The new checker ran beside the
builder and database steps, with 13,087 saved writes. It reported only `NO_FALSE_FAILOVER`, because it had no fault log of the restarts.

Patroni and the agent cannot share a shard, so its three nodes stop together. Avoiding that gap would need an agent that takes Patroni's lock, for one upgrade. It was not built.
