# A broker with an old disk kept an uncommitted tail

- **Found by** a review. After a crash of all brokers, the leader returned with an old disk. It rejoined the in-sync set, led again, and served a record that had never been committed in place of a committed one.
- **Cause.** A starting broker acts as the leader that the metadata still names, and opens the current epoch at its log's end. It then fetched with that epoch, for which the new leader saw no divergence.
- **Fix.** `KafkaPatches` makes a follower fetch with the epoch of its last record.
- **Test.** `UncommittedTailTest`, seen failing. With the default session it passed in one run, presumably because the controller had fenced the broker before its start. The test uses 12 s.
