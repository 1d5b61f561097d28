# The primary could move between two servers that clients had lost

Found by a review.

The last node to report promoted itself, although all builders or all API nodes might have lost it. A standby now reads the clients' reports about
itself from the primary, and then promotes its partner, which has the same WAL.

The tests are `FailoverRulesTest.promotesThePartnerOfANodeThatClientsCannotReach` and the last step of `DatabasePartitionTest`; the simulation makes
that choice at random. The repeated moves were not staged before the change.

That step failed once in CI. Its wait matched the builder's report from the step before, so both cuts were reported within 40 ms, before the standby's
next probe. Such simultaneous cuts can still cost one extra move. The test now waits for a cleared report, and for probes after the new one.
