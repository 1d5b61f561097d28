# A replaced machine took back its database and etcd names

Found by a review, and shown by an independent test (model-run).

Its coordinator removed the new member by name, and two agents overwrote one standby entry, so the next failover elected nobody.

A coordinator with data now refuses to start if the full membership lacks its URL. The shard's record holds each node's address and a generation. A
node without data or a remembered claim takes the name; one whose claim was superseded exits, also while it runs.

The test is `MachineReplacementTest.replacesDatabaseBrokerAndCoordinatorAtANewAddress`. The reproducer holds, with a longest write gap of 0.6 s.

A review (model-run) found by reading that the remembered claim, which is outside `data`, kept a repaired machine from ever returning. A node that starts
without data then always took the name, which led to [another bug](bug-K41-empty-replaced-machine.md). The same test now also returns a repaired machine.
