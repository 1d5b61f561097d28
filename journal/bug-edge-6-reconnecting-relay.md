# Changes were in sync while a relay reconnected

- **Found by** an independent test (model-run). A relay with a full disk closed its link after each failed write.
- **Cause.** Status waited only when more than one node was missing.
- **Fix.** Status stops advancing until each disconnected node is back or 1.5 s have passed. Keeping the child's report on its former parent would also have delayed status after every ordinary move.
- **Test.** `SyncStatusTest`.
- **Cost.** After a node stops, `in_sync` takes 1.5 s longer; after it freezes, 3 s in all. DNS is not delayed.
