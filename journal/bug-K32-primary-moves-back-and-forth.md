# The primary could move between two servers that clients had lost

Found by a review.

The last node to report promoted itself, although all builders or all API nodes might have lost it. A standby now reads the clients' reports about
itself from the primary, and then promotes its partner, which has the same WAL.

The tests are `FailoverRulesTest.promotesThePartnerOfANodeThatClientsCannotReach` and the last step of `DatabasePartitionTest`; the simulation makes
that choice at random. The repeated moves were not staged before the change.
