# A running builder never fills a log that an empty root begins (open)

- **Found by** an independent test (model-run). Kafka and every root lost their data. Roots then answered SERVFAIL and relays old data, while writes got 200, in 4 of 4 runs.
- **Cause.** An empty root begins the new log at position 1 without padding, and `MonotonicStore` waits for a position of the previous log. `StatusReader` caches positions too.
- **Fix.** None tried yet. A restart of the builder ends it. Either every holder of a position starts over when the log id rises, or the root pads beyond the positions that its clients ask for.
- **Test.** `LostRootsTest`, expected to fail.
