# A raised `max_connections` paused the only standby

Found by an independent test (model-run).

A standby pauses its replay for good when its primary has a higher limit, but keeps replying, so commits waited. The agent now restarts it at
PostgreSQL's warning, and takes all five such limits from the control file. Writes wait for that restart.

The test is `DatabaseControlTest.restartsStandbyWhosePrimaryHasHigherLimits`. The reproducer holds.
