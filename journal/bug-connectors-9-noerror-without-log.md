# connectors-9: a copy got NOERROR without the change log

Found by an independent test (model-run). Cause, fix and tests: [K11](bug-K11-refused-update-replay.md).
