# A parent zone answered for a failed domain

- **Found by** a review, and shown by an independent test (model-run). After a refill, a name of the child zone got the parent's wildcard.
- **Cause.** A failed domain does not hold back the fill, and an absent domain key meant that there is no zone.
- **Fix.** Queries get SERVFAIL if the domain's state shows that its first build has failed or is still a sweep. The domain filter holds these domains, so other queries rarely read a state. A marker key would have made the digests of two releases differ.
- **Test.** `MissingDomainTest`.
- **Cost.** A new zone whose first build fails makes its names SERVFAIL even if it is only pending.
