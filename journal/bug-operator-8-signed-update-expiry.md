# The expiry of signed updates stopped the outbox during a move

- **Found by** an independent test (model-run). While a move was switched, an SQL change of a zone that did not move took 20.3 s instead of 1.0 s (one run).
- **Cause.** The fix of K11 added a second expiry without the filter that operator-5 had given the first, and the move's trigger refused its deletions.
- **Fix.** It skips the partitions of a move too. The same change then took 1.2 s.
- **Test.** `PartitionMoverTest.expiresNoSignedUpdateOfASwitchedPartitionOnTheSource`, which failed without the fix.
- **Wrong guess.** The same review suspected that `restore` and `shards abort` refuse each other after a shard is lost in a move. The restore does not refuse, so a change for that was dropped.
