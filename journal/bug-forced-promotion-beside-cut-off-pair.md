# A forced promotion discarded what a cut-off pair had saved

A lead of a review (model-run), which `DatabasePartitionTest.revertsForcedPromotionBesideAPairThatKeptSaving` showed.

**Symptom.** The primary and one standby were cut off from etcd and the third node, and kept saving. The operator forced the third. After the partition both copied it, and their edits were
only in `data.kept-TIME`.

**Cause.** They could not cancel the election, and later obeyed the record.

**Fix.** A forced primary saves nothing before a standby has joined, so until then the promotion can be undone without a loss. The former primary, or a standby that still streams from
it, restores the record that it remembers, if only such promotions lie between. A review (model-run) lost edits with the first version, which allowed just one, by restarting and forcing the node again. The forced node stays a member, because that record may be older than its last acknowledgement.
`StoredRecordTest` covers these conditions.

**Limit.** If both restart before they reach etcd, or another machine joins first, the promotion stands: that is what the operator asked for, and they keep their old data.

**Wrong guess.** The first test waited for edits to be saved after the promotion. None are: the API nodes move to the forced node's higher timeline, and wait there.
