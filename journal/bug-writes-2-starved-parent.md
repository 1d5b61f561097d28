# writes-2: activations of children starved their parent's status change

- **Found by** an independent test (model-run) of the owner locks, which caused it. With 5 ms commits and 32 clients that created children, the parent's status change
  and the edits behind it took up to 4.9 s, against 0.06 s before.
- **Cause.** The exclusive lock was only tried, which fails for as long as shared locks overlap.
- **Fix.** After a miss, the write waits in PostgreSQL's lock queue, which makes later attempts at the shared lock fail. It runs alone, on a thread of its own,
  and holds no other owner lock while it waits, so there is no deadlock.
- **Test.** `OwnerLockProgressTest.suspendsAParentWhoseSharedLocksOverlap`, which failed without the fix. In three runs of the original case, the slowest request now took 0.08 s.
- **Cost.** One more thread per shard. The waiting transaction holds its domain's row lock, for up to 1 s at a time.
