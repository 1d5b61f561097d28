# The merge of an import was bounded in runs, not in bytes

Found by reading. A merge holds one block and one record of each of up to 8,192 runs. The limit assumed 16 KiB a run, but a record of
64 KB makes that at least 128 KB: over 1 GiB by calculation. No crash was run.

**Fix.** `SpillFile` adds up each run's largest block and record. Parallel merges share 192 MiB, and a file that needs more gets 413.

**Test.** `SpillFileTest.boundsTheMemoryOfMergingLargeRecords` failed without the limit.

**Cost.** A file with such a record in every 4 MiB is refused from about 5 GiB.
