# `$GENERATE` dropped text after a semicolon

- **Found by** an independent test (model-run). `$GENERATE 1-1 h$ TXT "v=DMARC1; p=reject"` saved only `v=DMARC1`.
- **Cause.** The fix of api-9 removes the outer quotes as BIND does, which turns the rest into a comment.
- **Fix.** The line is refused, with the spelling that works.
- **Test.** `ZoneFileParserTest.generateRefusesACommentWithinQuotes`, which failed without the fix.
