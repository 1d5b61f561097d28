# After the loss of both the database and Kafka, an API node emptied the edge nodes

Found by an independent test (model-run). The first start refused, but had created the topics, so the roots restarted the log with an empty store. The second start saw no history and created
a deployment, and every zone got REFUSED. After only one start, `restore` read no versions from that store, and a serial went from 22 to 2.

## Fix

An API node asks the store before it creates topics. That alone is not enough, because a starting root creates them too. So a restarted log now counts as history; an absent domain's
first sequence already shows it. In such a store, `restore` raises the versions that neither it nor the shard has by 10^9.

Reading them from a root's previous replica was considered. A root that has restarted has none, while its relays still answer from theirs.

## Test and cost

`DataLossRecoveryTest.keepsAnsweringAndRaisesSerialsAfterTheLossOfBothDatabaseAndKafka` failed with each half reverted: the API node started, or the version went from 3 to 2.
A first start whose edge nodes come last waits 5 s longer.

A review (model-run) lost both twice and restored one backup each time, which lowered a serial again. The step now grows by 100 for each second of the backup's age, up to 2 × 10^9
(`ShardRestoreTest.raisesVersionsAboveThoseOfAnEarlierRestoreAfterALostEdgeLog`, which fails with a constant step). That still fails for a domain with over 100 writes a second between the two restores, or a backup older than 115 days.
