# `--bootstrap` on one emptied node erased its shard

Found by an independent test (model-run).

The launcher created a new database and a force file, so the empty node became the primary and the others copied it.

The new database now has a marker inside its directory, and is reported as no data unless both other nodes report none. The launcher also no longer
initializes over a directory that has tables but no `PG_VERSION`. The cost is that a shard's first start needs all three nodes.

The tests are `DatabaseControlTest.bootstrapsNoEmptiedNodeOfAShardWithData` and the simulation, whose variant `BOOTSTRAP_FORCES_PROMOTION` must lose a
commit. The reproducer holds.
