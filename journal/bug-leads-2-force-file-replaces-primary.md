# The force file replaced a working primary

Found by an independent test (model-run).

**Symptom.** A node with the file, even a leftover one, lost its own link to the primary and promoted itself. The others copied it, and up to 275 of
535 saved edits were gone.

**Cause.** The node's own probe counted as proof that no primary worked, and the file stayed until the node was a voter.

**Fix.** In `ForcedPromotion`, the node opens an ordinary election, which a working primary or its standby cancels. It promotes itself only if that
election stays blocked and no more advanced node has reported. Every other outcome deletes the file with a log line. The record notes the forced
timeline, and a node whose data precedes it, is outside the history or has another system identifier keeps that data in `data.kept-TIME`.

**Tests.** `FailoverRulesTest`, `DatabaseControlTest.deletesForceFileBesideAWorkingPrimary`, and mistaken files in the simulation. The reproducer
holds.

**Costs and limits.** A forced promotion takes 5 to 30 s longer, and kept directories need space. A primary and standby that are both cut off from
etcd and from the forced node look like lost machines; their commits then survive only in the kept directories.
