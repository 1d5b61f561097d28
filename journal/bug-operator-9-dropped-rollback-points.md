# A restore drops intact rollback points (open)

- **Found by** an independent test (model-run). In one run, a backup of f822414 lost a point from the 7 days after the upgrade from b055e2c, whose zone had lost an RRset by an edit. The rollback answered 404.
- **Cause.** By reading: `RestoreSql.OMIT_INCOMPLETE_POINTS`, from the fix of operations-1, takes it for damaged.
- **Fix.** None tried yet.
- **Test.** None yet.
