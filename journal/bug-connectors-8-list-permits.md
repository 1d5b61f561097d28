# One account's lists took all permits

- **Found by** an independent test (model-run). While one account fetched 450 pages in parallel, another account's list got 429.
- **Cause.** All accounts shared one queue for 4 permits, and the 4 connections that assign ids.
- **Fix.** Both use `TransferSlots`, as imports do, which gives one account at most half.
- **Test.** In `CloudflareRecordsTest`, seen failing without the fix: `listsOtherZonesWhileTheListsOfOneAccountWait`.
- **Cost.** One account runs 2 whole-zone lists at a time on a node instead of 4.
