# Targeted reads: primary or standby

A build starts about a millisecond after its commit. Commits wait for one standby's flush, not for its replay, so a
standby often lacks the version, and the build is then repeated on the primary. A standby can also show a commit that the
other standby lacks. The primary shows only replicated commits, and is the default.

`--targeted-reads standby` is built and tested with a standby whose replay is stopped. It is meant for a primary whose
CPU is the limit.

`bench steady` on `46d829b`, three alternating rounds on 32 cores without steal, showed no difference at 920 changes/s: p50 / p99
of 19.2 / 30, 17.7 / 28 and 17.1 / 34 ms on the primary, and 20.2 / 31, 17.8 / 28 and 18.1 / 28 ms with `standby`. A saturated
primary was not tested.
