# One event could decompress beyond a builder's heap

A lead of [builds-2](bug-builds-2-compressed-events.md). Kafka's `max.message.bytes` counts compressed bytes, and its consumer allocates
a record whole before any check of ours. The broker accepted a zstd event of 16 MiB of zeros; the crash itself was not run.

**Fix.** Nodes set `max.decompressed.message.bytes` to 8 MiB on their topics, so the broker refuses such a record. The setting is
applied only if the brokers report it, and so after the topic's creation.

**Rejected.** `compression.type=uncompressed` would move the allocation to the broker. A deserializer runs after the allocation.

**Test.** `ChangeLogTest.refusesAnEventThatDecompressesBeyondTheRecordLimit` failed without the setting.

**Limit.** The bundled Kafka 4.4 has the setting. An older Kafka of your own may not, and then stays exposed.

**A regression** (late-2, a model-run review). A node without `AlterConfigs` exited, even for topics that it had just created. A refusal of this
setting alone is now a warning. `TopicSpecTest` checks which corrections are optional; no test of the project has a broker with ACLs.
