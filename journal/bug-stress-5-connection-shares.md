# One account's lists took all database connections

Found by an independent test (model-run). While one account listed RRsets on 1,000 connections, 23 of 100 lists of another account got 503.

**Cause.** The quota admitted 2,048 reads of one account to a pool of 8 connections.

**Fix.** `ConnectionShares` limits an account to half of each pool of each server. It covers blocking HTTP handlers, waits for a change and DNS queries to the update port, where all unsigned queries have one share.
After the usual 5 s a GET gets 429. Other methods keep 503, because they may have saved their change. Imports and exports are limited by their slots.
A limit for each route was rejected: reads that wait for a failed shard would have blocked the account's reads of the healthy ones.

**Test.** `ConnectionSharesTest`, and `ClientMemoryTest.answersOnlyAReadWith429WhileItsAccountHoldsItsConnections` for the statuses. In the original case the other account now gets 200 for all 100 lists, within 0.1 s.

**Cost.** One account reads on 4 connections of a pool instead of 8. The operator still has all.
