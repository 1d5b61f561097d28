# An origin on three sites, on separate machines

**Question.** With sites 20 ms apart, how long does an edit take with each edge log, and how long is the gap when a whole site loses power, is partitioned or is cut off one way, at 10,000 changes/s?
One machine cannot say: a kill keeps its page cache, so no unflushed write is lost, and its nodes share their cores and their disk.
