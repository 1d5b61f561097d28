# Deleting a moved zone took the domain out of DNS

Found by an independent test (model-run). The domain was REFUSED until the sweep of its active successor ended.

The build purged the zone that the domain key still named. Under [the rule for the domain key](bug-builds-8-merged-suspension.md),
that zone keeps its keys until the switch, and its deletion is `delayed`. The postponed purge is always a range delete, so that
the batches of the sweep read nothing for it. Test: `ActivationTest.servesADeletedZoneUntilItsSuccessorIsComplete`. It failed with
the fix disabled, and the reproducer holds (one run).

**Cost.** Deleted records are answered for the rest of the sweep.
