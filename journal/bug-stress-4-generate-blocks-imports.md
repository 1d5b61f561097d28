# `$GENERATE` blocked other accounts' imports

Found by an independent test (model-run). Eight 50-byte files of 10M records each kept all parser threads, because a thread was released only after a chunk of input.

A chunk now returns its permit to the fair queue every 50 ms while it generates records, and ends if its client has disconnected.
That alone could deadlock: later chunks of the file could take every permit and wait for this one's last owner or TTL. So an import
starts no chunk while one with `$GENERATE` runs, which also bounds waiting parsers, and their buffers, to one for each import.

Test: `LongImportTest.generateSharesTheOnlyParserAndEndsWithItsClient`. Cost: a file with `$GENERATE` in every 4 MiB chunk is parsed by one thread.
