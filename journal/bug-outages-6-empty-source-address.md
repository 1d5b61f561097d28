# A relay with a full disk exited

- **Found by** a review, and shown by an independent test (model-run). It needed a checkpoint.
- **Cause.** The file with the source's address stayed empty, and was parsed as an address without a port.
- **Fix.** Such an address is ignored. The same review found that repeated downloads kept obsolete table files; each attempt now deletes those that its manifest lacks.
- **Test.** `CheckpointTransferTest`.
