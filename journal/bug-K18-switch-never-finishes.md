# A move over a slow link never switched

Found by an independent test (model-run). At a round trip of 80 ms, the statements of the last step alone took over its fixed 2 s, in every attempt.

The limit now doubles after each such failure, up to 8 s, which leaves a blocked write time to commit within its 15 s. A frozen mover still loses its lock after 2 s. The cost is a longer pause of the
moving partitions' writers on such links. A write rate above what one thread copies would still fail the move; no test has reached it.

`PartitionMoverTest.switchesAlthoughEachLastStepTakesOverTwoSeconds` failed before the fix.
