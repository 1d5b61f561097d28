# A new Kafka cluster acknowledged records without writing them

- **Found by** a review of [log-restart.md](log-restart.md), which had inferred it from logs.
- **Cause.** A new or restored cluster gives out producer ids again. A surviving producer's record then looks like a duplicate of another's, and is acknowledged with that one's offset.
- **Fix.** No producer is idempotent, and each has one request in flight, which keeps the order. Edge nodes reject a repeated batch, and builders merge a repeated event.
  No producer requests an id any more, so a broker with a bad certificate cannot fail that request for good (review lead 11). `BrokerHandshakeTest` starts a producer while TLS handshakes fail. With idempotence on again, the producer never appended.
- **Test.** `LostRootsTest.appendsTheRecordOfAProducerThatOutlivesItsKafkaCluster`, seen failing with an old offset.
- **Cost.** A retry can write a record twice. A repeated fragment drops its batch, which is then built again.
