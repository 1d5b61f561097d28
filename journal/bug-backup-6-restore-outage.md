# A restore took a large served zone out of DNS

Found by an independent test (model-run). A restore deletes the serving zone and brings back an older id in one version, and the
domain was REFUSED for its sweep.

Cause, fix and test are those of [leads-3](bug-leads-3-deleted-predecessor.md). The reproducer holds: 635 of 635 answers were
right (one run).
