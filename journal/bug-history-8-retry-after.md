# history-8: a 503 without Retry-After

Found by an independent test (model-run). See [K27](bug-K27-cut-off-listener.md).
