# api-3: the 15 s began after the lookups

Found by an independent test (model-run). With a frozen database, a write waited in the token lookup or the takeover check, and then overwrote a later write.

The timeout started when the write was submitted. `RetryGuard` now has the arrival time, taken when the body is complete, less the time for
which authentication kept it unread. RFC 2136 updates are dated before their key and zone lookups. Forwarding and an import's retries keep the time.

Test: `DelayedRequestTest.countsTheTokenLookupTowardTheTimeout`, which fails on f822414.
