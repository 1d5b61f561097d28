# storage-10: a copy got 413

Found by an independent test (model-run). Cause, fix and tests: [api-6](bug-api-6-refused-copy.md).
