# A backward clock step stalled Kafka clients

- **Found by** a review, and shown by an independent test (model-run). After a step of 10 minutes, an API node missed a broker's failover (core-7), a cut-off root did not read its peers (core-8), and a builder took over no partitions (core-9).
- **Cause.** Kafka's clients time polls, heartbeats and metadata refreshes by the wall clock.
- **Fix.** Each node replaces that clock by one that ignores backward steps. It follows forward ones, because SASL tokens expire by the wall clock. The constructors that take a clock are not public, so the class is patched as it is in the broker. Exiting after a step would have stopped a root's answers.
- **Test.** `KafkaClockTest`.
- **Limit.** Brokers keep the wall clock.
