# K37: another zone file with a used key got 200

Known from the design, and shown by an independent test (model-run). The fingerprint was computed before the file was streamed. It now includes the file's CRC-32C.

A row without that checksum still matches, so that a retry across the upgrade gets its reply. During the upgrade, an old node answers 422 to the copy of an import that a new node saved.

Test: `ConfirmationTest.answersACopyOfAnImportAndRefusesAnotherFileWithItsKey`, which fails on f822414.

The other half of K37 has no fix in a server: a request with neither header that the network delayed is identical to a new one.
