# An HTTP/1.0 export over TLS gets 501 (open)

- **Found by** an independent test (model-run). `curl --http1.0 https://...` gets 501 without a body, although zone-files.md promises such a client a `Content-Length`.
- **Cause.** Not established.
- **Fix.** None yet.
- **Test.** None yet.
