# leads-7: an interrupted restore could not be retried

Found by an independent test (model-run). Cause, fix and test: [api-1](bug-api-1-late-rollback-copy.md).
