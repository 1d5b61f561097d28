# leads-8: a rollback restored another state

Found by an independent test (model-run). Cause, fix and test: [api-1](bug-api-1-late-rollback-copy.md).
