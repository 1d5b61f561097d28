# Invalid base64 characters were dropped

Found by an independent test (model-run). `AQ-_BA-_UG8A` was served as `AQBAUG8A`, because dnsjava skips such characters. Base64 text must now equal the
encoding of its value. See [bug-K36-malformed-rdata.md](bug-K36-malformed-rdata.md) for the tests.
