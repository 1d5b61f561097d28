# connectors-6: a write committed after its token was revoked

Found by an independent test (model-run). A request was authenticated once, at its headers, and an import replaced a zone 30 s after the revocation.

Each write now carries a `CredentialCheck`, which its transaction evaluates under the domain lock. It accepts a lookup that started at most 3 s ago;
otherwise the write is queued again while a lookup runs. This covers TSIG keys, and forwarded writes, which carry the token's hash.
A read could delay its body too, so any request whose body takes a second is authenticated again.

Making the lookup's age a commit deadline was rejected: a large write that needs more than 5 s could never commit. Instead, a
transaction that has taken 250 ms checks again before its last round trip.

Tests: `DelayedRequestTest`, whose revocation test fails on f822414, and `ForwardingTest.letsTheOwnerCheckTheToken`.

Cost: account writes on every shard wait once shard 0 has been unavailable for 3 s, instead of 5 s. The forwarding protocol has version 2, so old and new nodes execute their own writes.
