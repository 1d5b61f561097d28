# The cleaner left rows of a restored generation behind

A lead of an independent test (model-run). Its cursor outlasted a restore that inserted the generation again, so rows before it stayed for good. No answer was wrong.

The cursor now belongs to one version of the generation's row. `GenerationStorageTest.deletesAllRowsOfAGenerationThatWasRestoredDuringItsCleanup` failed before the fix.
