# `UncommittedTailTest` waited for a record that was never committed

- **Found by** CI. It timed out once. Both followers ended at offset 6 in the last leader epoch, so they had all six committed records.
- **Cause.** The test counted on a seventh, which it sent with `acks=1` just before it paused the followers. They may not have fetched the new partition by then.
- **Fix.** It first commits one record with all replicas, and now requires all seven committed records instead of any seven.
- **Test.** The same test.
