# `$GENERATE` kept escaped quotes as data

Found by an independent test (model-run). `CAA "0 issue \"ca$.example\""` was served with quote characters in the issuer.

BIND removes the outer quotes, unescapes the inner ones and parses the result. `ChunkParser` did only the first, and nothing for TXT.
It now does as BIND for every type. Test: `ZoneFileParserTest.generateRemovesOneLevelOfQuotes`; 4 of its 5 cases failed before.

Cost: `TXT "a b"` in `$GENERATE` was one string. It is now two, as in BIND, with the warning about unquoted spaces.
