# K27 and history-8: the refusals of a cut-off API node

K27 was known from the design; an independent test (model-run) showed it and found history-8. Only the HTTP server knew that the node was cut off, so
updates waited 15 to 20 s. Its 503 bypassed the code that adds `Retry-After`.

The RFC 2136 listener now answers SERVFAIL at once, unsigned if the key is not cached. The 503 has the header.

Test: `CutOffNodeTest`.
