# A restoration from an earlier point lost the ids and comments of the later one

- **Found by** an independent test (model-run). A deleted zone was restored from an import's point, and then rolled back to its deletion's point. Its records had new ids, and no comments or tags.
- **Cause.** A regression of [moving the points to the restored zone](bug-tc3-client-finds.md). The statement that retains removed rows found the points through `zones`, where the restored zone had no row yet.
- **Fix.** A restoration passes the domain and the zone id. Running it after the insertion would have put it after the check of the deadline.
- **Test.** `keepsTheIdsOfADeletionsPointAfterARestorationFromAnEarlierOne`, seen failing.
