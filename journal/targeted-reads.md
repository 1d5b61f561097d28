# Targeted reads: primary or standby

A build starts about a millisecond after its commit. Commits wait for one standby's flush, not for its replay, so a
standby often lacks the version, and the build is then repeated on the primary. A standby can also show a commit that the
other standby lacks. The primary shows only replicated commits, and is the default.

`--targeted-reads standby` is built and tested with a standby whose replay is stopped. It is meant for a primary whose
CPU is the limit. The two have not been compared under load.
