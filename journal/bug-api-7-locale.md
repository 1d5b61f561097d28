# Commands corrupted text without a UTF-8 locale

- **Found by** an independent test (model-run). Without `LANG`, the edge served U+FFFD twice in place of the accented letter of a TXT record.
- **Cause.** The JVM decodes arguments in the locale's encoding, and substitutes what it cannot decode.
- **Fix.** `bin/sablewire` selects `C.UTF-8` if an argument is not ASCII and the locale is. It does not do so always, because `initdb` and the nodes inherit the locale. `ArgumentChecker` refuses any substitution that remains.
- **Test.** `ClientCommandsTest.refusesTextThatTheLocaleCouldNotDecode`, which failed without the fix.
