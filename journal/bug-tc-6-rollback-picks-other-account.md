# `zones rollback NAME` chose another account's zone

- **Found by** an independent test (model-run). Two accounts had the name, and only the pending zone had a rollback point. The operator's command emptied that zone and exited with 0.
- **Cause.** The check for an ambiguous name counted the accounts of the points, not those of the zones.
- **Fix.** Without a version it counts both.
- **Test.** `RollbackTest.refusesTheCommandForANameOfSeveralAccounts`, which fails if the fix is reverted.
