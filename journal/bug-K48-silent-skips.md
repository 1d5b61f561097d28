# Skipped tests were easy to miss

- **Found by** a review. Tests that need the public test data, network namespaces, OpenTofu or IPv6 skip without them.
- **Cause.** Maven prints only a count for each class, among thousands of lines, and no reason.
- **Fix.** `bin/test` ends with `scripts/list-skipped-tests.sh`, which prints each class with its count and reason.
- **Test.** None in the suite. In a checkout without the test data, the script listed 29 skips of `PublicZoneFilesTest` and 1 of `AnswerDataSetTest`; with the data, none.
