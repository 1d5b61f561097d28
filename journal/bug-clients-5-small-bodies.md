# Unfinished small bodies ended an API node

Found by an independent test (model-run). One account opened 4,000 HTTP/2 streams on each connection, each with an unfinished body of 16,000 bytes. Six connections exhausted 512 MiB, and 26 exhausted 2 GiB.

**Cause.** Bodies up to 16 KiB were exempt from the quota, and nothing limited the streams of a node.

**Fix.** The [lease](bug-stress-1-unread-replies.md) of every request charges its account for an estimate of its state and headers, its body and its reply. A refused body is dropped at once.
A 429 alone frees too little, because the client can keep the refused stream open, even without a token. Such streams have their own limit, beyond which the connection with most of them is closed.

**Test.** `ClientMemoryTest.countsUnfinishedSmallBodies` and `closesConnectionWithMostUnfinishedRefusedRequests`. The original case survives 40,000 streams with 512 MiB.

**Not counted.** Idle connections, and data that arrives during a token's lookup, which each connection's window bounds.
