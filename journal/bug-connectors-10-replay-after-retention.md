# connectors-10: a saved update applied again

Found by an independent test (model-run). Cause, fix and tests: [K11](bug-K11-refused-update-replay.md).
