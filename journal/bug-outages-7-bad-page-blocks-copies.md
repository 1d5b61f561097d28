# One bad page on the primary failed every copy

Found by an independent test (model-run).

A node always copied the primary. After a failure it now alternates with a voter, once it is no member: a member may hold a commit that the voter
lacks. The primary's page stays damaged.

The test is `FailoverRulesTest.copiesAVoterAfterAFailedCopyOfThePrimaryUnlessItIsAMember`, and the simulation chooses either source. The reproducer
holds.

A review (model-run) found by reading that a voter's copy was stopped after 2 s without progress, and that the node then never tried the primary again.
Such a copy now continues (`waitsForASlowCopyOfAVoterAfterThePrimarysFailed`), and a stopped copy counts as failed.
