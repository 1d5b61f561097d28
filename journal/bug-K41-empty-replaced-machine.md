# A replaced machine with empty disks took its names back

Found by a review (model-run) of [the earlier fix](bug-K41-replaced-database-and-etcd.md).

**Symptom.** A machine that boots without its data, as one with ephemeral disks does, removed its successor from etcd and Kafka and made its database node exit.
Each of them lost one copy, and the other nodes did not know the old address any more.

**Cause.** Any node without data counted as a replacement.

**Fix.** `deploy generate --replace` writes each node's earlier hosts to its file `former-hosts`. A node takes its name only from one of those. A database node also compares
their number with the claim's generation. The list is not in `layout.json`, because the previous release refuses unknown fields there.

**Test.** `MachineReplacementTest.replacesDatabaseBrokerAndCoordinatorAtANewAddress` boots the old machine with its data and without, and then returns it as a repaired one.
It now includes the broker. It failed without the fix.

**Limits.** etcd and Kafka store no generation. If A is replaced by B, B by A again, and B then boots with empty disks, B takes those two names. In a cluster of two brokers, neither is fenced.

**A fourth broker.** A review (model-run) showed that the old machine of a broker that is no controller waited, and took the broker id when its successor restarted. Such a broker now
asks for the id's registered host before it starts, and so waits for one of the first three. `BrokerRegistrationTest` covers the decision, and only the reproducer the whole start.
