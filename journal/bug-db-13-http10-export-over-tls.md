# An HTTP/1.0 export over TLS got 501

- **Found by** an independent test (model-run). `curl --http1.0 https://...` got 501 without a body, although zone-files.md promises such a client a `Content-Length`.
- **Cause.** With ALPN on, Vert.x takes the versions that it serves from the ALPN list, whose default is HTTP/2 and HTTP/1.1. Every HTTP/1.0 request was refused, such as those of nginx's default `proxy_pass`.
- **Fix.** The list names HTTP/1.0 too. No other listener uses ALPN.
- **Test.** `ApiServerTlsTest.servesOnlyHttpsWhenTlsFilesAreSet` got 501 without the fix.
