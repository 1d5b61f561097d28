# The acceptance of a domain without zones belonged to partition 0

A lead of an independent test (model-run). Its change had `zone_id = 0`, from which a move reads the partition. A move of the domain left that row behind, and a move of partition 0 took it away.

It now holds the partition, as a restore's change does, and a migration corrects stored rows. `WriteRulesTest.storesThePartitionInTheAcceptanceOfADomainWithoutZones` failed before the fix.
