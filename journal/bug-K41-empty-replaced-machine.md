# A replaced machine with empty disks took its names back

Found by a review (model-run) of [the earlier fix](bug-K41-replaced-database-and-etcd.md).

**Symptom.** A machine that boots without its data, as one with ephemeral disks does, removed its successor from etcd and Kafka and made its database node exit.
Each of them lost one copy, and the other nodes did not know the old address any more.

**Cause.** Any node without data counted as a replacement.

**Fix.** `deploy generate --replace` writes each node's earlier hosts to its file `former-hosts`. A node takes its name only from one of those. A database node also compares
their number with the claim's generation. The list is not in `layout.json`, because the previous release refuses unknown fields there.

**Test.** `MachineReplacementTest.replacesDatabaseBrokerAndCoordinatorAtANewAddress` boots the old machine with its data and without, and then returns it as a repaired one.
It now includes the broker. It failed without the fix.

**A name that returns to a former host.** If A was replaced by B and B by A again, B's list names A, so B took the etcd and Kafka names when it booted with empty disks. Before a node
takes its name from a former host, it now compares the length of its list with the stored one, and stores its own: under `sablewire/generations/NODE` in etcd, and in Kafka as the
`controller_mutation_rate` of the client id `generation-of-NODE`. `fencesAnEmptiedMachineThatItsPredecessorHasReplaced` was the expected failure for this. A fourth broker runs the same code. It was fenced in one staged run, and has no test of that.

| Not chosen | Why |
| --- | --- |
| The generation in the voter's directory id | A broker that is no controller shows none |
| A topic | It may have no leader until the new machine has joined |
| Refusing while the name's holder answers | It fails while the holder restarts |
| Deleting `former-hosts` after its use | An image of the machine brings it back |

**Two brokers.** Neither was fenced, because neither can wait for the other. They have no quorum without both, so a replacement bootstraps both again. The old machine then joined that quorum with an unrelated
log; in `BrokerPairTest` its Raft thread died of a conflicting leader. It now asks the other broker once for its id's host, which delays a restart by up to 6 s. It is not fenced if it boots while that broker does not answer.

**A fourth broker.** A review (model-run) showed that the old machine of a broker that is no controller waited, and took the broker id when its successor restarted. Such a broker now
asks for the id's registered host before it starts, and so waits for one of the first three. `BrokerRegistrationTest` covers the decision and failed when the check matched no broker, and only the reproducer the whole start.
