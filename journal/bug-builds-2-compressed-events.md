# Compressed oversized events crashed the builder

Found by an independent test (model-run). 1,500 zstd events of 900 KB gave an `OutOfMemoryError` at every start.

**Cause.** Kafka's fetch limits count compressed bytes, and one poll decompressed up to 5,000 records.

**Fix.** `RecordPoller` polls 8 records at a time, until it has 5,000 or 8 MiB, headers included. A deserializer that counts bytes
was rejected, because a record can carry its bytes in headers alone.

**Test.** `RecordPollerTest.endsARoundAtTheLimitOfDecodedBytes`. It failed with the fix disabled, and the reproducer holds (one
run).

**Costs and limits.** There are more calls of `poll`; their cost was not measured. The client allocates a record whole, so a
producer that raises its own size limit a hundredfold should still be able to exhaust a small heap. That was not run.
