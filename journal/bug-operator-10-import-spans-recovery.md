# An import that spanned a shard's recovery saved a partial zone

Found by an independent test (model-run). A shard was started from a physical copy while an import loaded. The import got 200 with 4,000,000 records, and the zone had 3,219,196.

Each batch checked only that its generation was still `importing`. Now it also adds its RRsets to that row's `rrset_count`, in the same transaction, and the switch answers 409
unless the sum is the import's. A check at the end of the load would have missed a recovery during the comparison that follows it.

`WriteRulesTest.refusesAnImportWhoseShardHasLostOneOfItsBatches` failed before the fix. The count costs no further statement.
