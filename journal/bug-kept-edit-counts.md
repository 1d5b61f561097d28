# A large import's counts include kept edits

The history stores the counts of the import's reply, which compare the file with the zone. An RRset that an edit has addressed is counted as added or changed, although the import
keeps the edit. Listed imports omit such RRsets, and no revert or transfer uses the counts.

Not fixed: for an edit that follows the comparison of its name, the correction needs the file's value, which the merge has overwritten. The merge would have to store a correction with the job.
The correction must also know which value the comparison saw, and survive a change of runner. Omitting the counts would take them from every import of a busy zone.

A rollback inverts the counts of the change that it undoes, so past two large changes it has none. That needs a comparison of both generations before the commit. `ImportCountsTest` has an expected failure for each.
