# Corruption on an edge node

## The guard trusted the builder's position

- **Found by** a review.
- **Cause.** A node accepted a batch without a read if it had not written the domain since the position that the batch named. A position of a lost log, or a state from a
  corrupt root, made some nodes accept a diff that others rejected.
- **Fix.** Batches name no position. A node reads the state unless its own table has the domain.
- **Test.** `GuardShortcutTest.rejectsAWrongParentWhateverReadPositionAnEarlierBuilderClaims`, seen failing. The test that required the shortcut now requires only the table's.
