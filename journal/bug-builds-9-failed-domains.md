# Failed domains stopped the builds of healthy ones

Found by an independent test (model-run). With 1,500 forked domains and a queue of 1 MiB, the consumer paused for good.

The retry of each failed domain counted toward the limit that pauses the consumer and drops hints. Only work with events counts
now. Retries are bounded separately: a queue of over 50,000 domains keeps none, and the store's list of open work brings them back
when there is room. Test: `WorkQueueTest.countsNoMemoryForTheRetryOfAFailedDomain`. It failed with the fix disabled, and the
reproducer holds (one run).
