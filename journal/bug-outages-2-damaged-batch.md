# One damaged Kafka batch stopped its readers

- **Found by** a review, and shown by an independent test (model-run). A flipped bit on the leader stopped builders, starting roots and account tokens.
- **Cause.** Consumers read only the leader, and keep a failed fetch.
- **Fix.** The reader moves that partition's leadership to the next in-sync replica, and subscribes again.
- **Test.** `DamagedBatchTest`.
- **Limits.** The damaged copy is not repaired. Without an intact replica, or without the right to alter the cluster, the reader still stops.
