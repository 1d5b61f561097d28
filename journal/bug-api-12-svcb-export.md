# BIND refused exported SVCB parameters

Found by an independent test (model-run). The export had names such as `ohttp`, which BIND 9.18 lacks. Keys after those of RFC 9460 are now exported as `keyNNNNN`;
listings keep the names. See [bug-K36-malformed-rdata.md](bug-K36-malformed-rdata.md) for the test.
