# No failover from a full primary while a standby restarted

Found by an independent test (model-run).

**Symptom.** With the primary at 0 free bytes and one standby restarted, writes stopped and no failover followed.

**Cause.** A restarted standby becomes a voter only through the primary's agent, which could neither remember the record nor create a slot. Reading showed a second cause:
each standby suspects a degraded primary for 5 s in every 30, counted from its own first probe. The periods of a restarted standby could miss its peer's for good.

**Fix.** `DiskReserve` holds 32 MiB, and frees 2 MiB just before a step if the disk is full. Freeing all at once would give it to PostgreSQL or to whatever filled the disk.
`SuspicionWindow` starts a period when the peer becomes a voter or starts to suspect.

**Not chosen.** An election without the primary's help is unsafe, because the restarted standby may have lost commits that only it and the primary had.

**Tests.** `FullDatabaseDiskTest` failed without the fix, and `SuspicionWindowTest` covers the second cause. The reproducer holds.

**Cost and limit.** 32 MiB on each node. On ext4, freed blocks go to root's reservation first, so the reserve does not help if root has used that up too (reasoned).
