# Dead builders never expired after a broker regained the group partition

- **Found by** a checker run, and [forced](history-checker.md#why-no-builder-joined) later. Only `max.poll.interval.ms` bounded the next rebalance.
- **Staged** again with TLS in the test network: 96,000 records in `__consumer_offsets`, the coordinator's classes excluded from JIT compilation, both builders killed, and the partition's
  leadership moved to broker 2, back, and to 2 again. On `f822414` both dead members were still in the group after 25 s (load average 45 on 32 cores). With the fix none was (85). One run each.
- **Cause.** Kafka 4.4.0 completes a load on whichever context the partition has by then, so the first load activates the second's incomplete state.
- **Fix.** `KafkaPatches.ignoreStaleCoordinatorLoads` makes a load ignore any context but its own.
- **Test.** `CoordinatorLoadTest` runs Kafka's runtime with loads that it completes itself, and was seen failing.
- **Limit.** With your own Kafka the race remains, and delays builders by up to 10 s. The original stall's logs still do not prove that it was this race.
