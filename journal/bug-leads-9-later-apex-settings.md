# leads-9: a rollback kept the nameservers of a later import

Found by an independent test (model-run). A point had an undo patch only for the settings of its own import.

Each import now adds its undo patch to the zone's earlier points, whose own values take precedence. A rollback does so for the points after the one that it uses.
Merging the later points at the time of the rollback was the first idea. It is wrong once one of them has been used: the point of
that rollback then holds the discarded nameservers. For the same reason, points that an earlier release stored are not repaired.

Test: `RollbackTest.restoresTheApexSettingsThatLaterImportsChanged`, which fails on f822414.
