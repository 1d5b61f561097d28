# After a power loss, builders replayed the whole change log

Found by an independent test (model-run). The log had lost its last events, and the builder read 2M events again while new edits
waited.

Offsets were committed without a leader epoch, so one beyond the new end was reset to the start. They now carry the last consumed
epoch, from which Kafka finds the truncation. Test: `BuilderTest.commitsOffsetsWithTheLeaderEpochThatDetectsATruncatedLog`. It
failed with the fix disabled, and the reproducer holds (one run). The builder read 15 events, and the longest delay was 0.2 s. An
offset of an older builder gets its epoch with the partition's next event.
