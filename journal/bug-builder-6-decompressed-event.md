# One event could decompress beyond a builder's heap

A lead of [builds-2](bug-builds-2-compressed-events.md). Kafka's `max.message.bytes` counts compressed bytes, and its consumer allocates
a record whole before any check of ours. The broker accepted a zstd event of 16 MiB of zeros; the crash itself was not run.

**Fix.** Nodes set `max.decompressed.message.bytes` to 8 MiB on their topics, so the broker refuses such a record. The setting is
applied only if the brokers report it, and so after the topic's creation.

**Rejected.** `compression.type=uncompressed` would move the allocation to the broker. A deserializer runs after the allocation.

**Test.** `ChangeLogTest.refusesAnEventThatDecompressesBeyondTheRecordLimit` failed without the setting.

**Brokers without the setting.** The bundled Kafka 4.4 has it, and an older one stayed exposed. Refusing such brokers would end the support of 3.9. The client library has a bounded
iterator, but its consumer does not use it. `BoundedRecords` patches that one call in every node. The oversized record and the rest of its batch become one dead letter that names their offsets;
a newer broker refuses the whole batch too, and the outbox delivers committed changes. `OversizedEventTest` removes the setting and produces 300 MiB of zeros. Without the patch the
builder did not pass the event in 3 minutes. It replaces an expected failure in `TopicSpecTest`, which only looked at settings. The cost is a second patch of the client's internals.

**The same in API nodes** (an independent test, model-run). To report a partition's lag, one poll decompressed up to 5,000 waiting events, and a batch of 250 of 7 MiB ended the node. It now reads one.
`OversizedEventTest.reportsTheLagOfABatchThatDecompressesBeyondTheHeap` was seen failing.

**A regression** (late-2, a model-run review). A node without `AlterConfigs` exited, even for topics that it had just created. A refusal of this
setting alone is now a warning. `TopicSpecTest` checks which corrections are optional; no test of the project has a broker with ACLs.
