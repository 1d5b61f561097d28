# SVCB parameters were served with wrong bytes

Found by an independent test (model-run). dnsjava stored `tls-supported-groups` and `docpath` as ASCII, read `key1` in the text format of `alpn`, and took the
token after `key667=` as its value. `ServiceParameters` and `ServiceKey` now implement RFC 9460. Stored records are not rewritten.
`RdataCodecTest` has the two keys that BIND 9.18 lacks. See [bug-K36-malformed-rdata.md](bug-K36-malformed-rdata.md).
