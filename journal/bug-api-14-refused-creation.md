# api-14: a refused creation created its account

Found by an independent test (model-run). The account, on shard 0, was created before the write. It is now created after a write that is or may be saved.

If that fails, the reply is 503 and a retry with the key completes it. A node that dies in between leaves a zone whose account is not listed until its next use.

Test: `ConfirmationTest.createsNoAccountForARefusedZone`, which fails on f822414.
