# A removed wildcard survived a rolling upgrade

Found by a review (model-run). An f822414 builder ended sweeps that a newer builder had begun. 5 of 12 zones were `in_sync` with
a wildcard that their import had removed.

Cause, fix and test are those of [builder-1](bug-builder-1-postponed-wildcard.md). The review's script holds (one run).
