# Valid records were refused

Found by an independent test (model-run). dnsjava refused an upper-case CAA tag, a DS algorithm mnemonic, SVCB values in wire form or above 255 bytes, and an
IPv4-mapped APL prefix. See [bug-K36-malformed-rdata.md](bug-K36-malformed-rdata.md) for the fix and the test.
