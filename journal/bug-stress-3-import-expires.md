# A small file could not replace a giant zone

Found by an independent test (model-run). An import of one record into a zone of 100M got 503 after two minutes.

Only a written batch refreshed the import's 60 s expiry, and the comparison with the old zone writes none. A thread now refreshes the
generation every 3 s until the import returns, which also covers a repeated comparison. It uses one round trip, so that a paused node keeps no row lock.

Test: `LongImportTest.refreshesItsGenerationWhileItWritesNoBatch`. Cost: one row update every 3 s for a running import.

The case of 100M records was not rerun. A copy of the script used 15M and aged the import's row ten times as fast, with the same verdict:
both imports got 503 with f822414, and 200 with the fix.
