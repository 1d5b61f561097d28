# A new bootstrap forgot which machines had been replaced

A lead of a review (model-run) of [the earlier fix](bug-K41-empty-replaced-machine.md), shown on the real programs by `RepeatedBootstrapTest`.

**Symptom.** A is replaced by B, and B by A. All servers are then emptied and bootstrapped again, and B boots. Its database node took its name from A, with its data or without, and so did its emptied etcd member.

**Cause.** A node's generation was stored only when it took its name from a former host. In a new record every claim had generation 1. B also took the new record for a rollback of the one that it
remembered, and repaired it before it checked its claim.

**Fix.** A database node's claim is at least one above the number of its former hosts, and a node that sees a higher generation than its own exits before any repair. Both database tests failed without the fix.

## Open: etcd and Kafka

B's emptied etcd member still takes the name (`fencesTheEmptiedCoordinator`, an expected failure), and by reading so does its broker. That removes one of three copies. It needs a name
that has returned to a former host, a later bootstrap, and empty disks on B.

A must store its generation, because B cannot tell this case from its first, rightful start. The launcher does that through the running cluster before it starts a node, and at a bootstrap there is none yet.

| Not chosen | Why |
| --- | --- |
| The generation in the etcd member's name | Members are matched by name, also by the previous release, and a broker has no such field |
| Waiting for a quorum in a trial run at the bootstrap | The hosts are bootstrapped one after another, so the first would block |
| Refusing while the name's holder answers | A machine that still runs could not be replaced |
