# WAL removal outran every copy of a busy shard

Found by an independent test (model-run).

No slot kept the source's WAL between the end of a copy and the first stream. The copy now leaves a slot, which `CopySlots` drops when its node is a
voter, or after 30 minutes. An abandoned copy can hold up to `max_slot_wal_keep_size` for that long.

The test is `DatabaseControlTest.retainsWalFromTheEndOfACopyUntilItsNodeIsAVoter`. The reproducer holds: a voter after one copy, in 42 s.
