# A Cloudflare list returned a false id

- **Found by** an independent test (model-run). Beside a PATCH, 45 of 600 lists showed the record with a new id and no comment.
- **Cause.** Records and ids came from two snapshots, and new ids were stored without a version check.
- **Fix.** Lists and reads by id use one snapshot. New ids are stored only if the zone is unchanged. Otherwise the list reads again under the zone's advisory assignment lock: no other list can then give the record an id by which a write could move it.
- **Test.** In `CloudflareRecordsTest`, seen failing without the fix: `listsTheSameIdDuringUpdates` and `assignsIdsFromANewSnapshotIfTheZoneChanged`.
- **Rejected, not built.** Retrying until the zone is unchanged never ends on a busy zone. Holding the domain lock during the read would stop its writes.
- **Cost.** On a busy zone, a page with records that have no id yet is read twice.
