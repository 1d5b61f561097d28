# A standby could panic when its source was promoted

Found by a review.

A node that streamed from a peer during an election kept that stream after the peer's promotion, and so skipped `abandonPartialRecord`. If it has not
passed the fork, it now leaves the source and starts the stream again before it joins.

`FailoverRulesTest.restartsAStreamThatBeganBeforeItsSourceWasPromoted` tests the rule. The panic itself was not staged on a cluster, before or after
the change.
