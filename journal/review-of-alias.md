# Review of ALIAS

Cases were staged with `dig` and raw sockets on a small cluster, against a scripted resolver on loopback. Times are from single runs on a shared machine.

## Finds

| Find | Fix | Test |
| --- | --- | --- |
| An empty NOERROR reply without RA or AA, an echoed query, and a reply that is truncated over TCP too, each became NODATA in the state `ok`, and replaced the last good answer | They are failures | `ResolverClientTest` |
| Three queries for dead targets delayed another zone's query on the same TCP connection by 9.0 s, 3 s each | A wait ends when a later query has been queued for 1 s: 1.02 s in the same case | `AliasWaitTest` |
| A healthy resolver that took 0.6 s lost to the expired answer after 0.4 s, whatever its age up to 7 days. A rarely queried site would serve, and sign, a released address | 1.8 s, as in RFC 8767, once the answer has been expired for a minute | `TargetCacheTest` |
| By reading: `GET /aliases` starts lookups for pending zones too, and an account may create 1,000,000. Each had its own share of slots and cache, so they could evict active zones' last good answers | An account's zones that are not active have one share. Only an operator activates a zone | `AliasTest` |
| `GET /aliases` reported healthy targets with a short TTL as `stale`, because they expired during the wait for a dead one | Each answer is read when its own wait ends | `AliasWaitTest` |
| A reply that could not be parsed was reported as "did not answer" | It is reported as malformed | None |

Replying out of order (RFC 7766 section 6.2.1.1) would remove the TCP delay entirely, but replies in request order are a documented promise.
The cost of keeping it: on a connection whose queue is 1 s old, a query for a cold target gets SERVFAIL at once. Its lookup still runs, so the retry succeeds.

## Tried without a find

- Replies with a wrong id, a wrong or missing question, garbage, RDATA of 0 or 3 bytes, duplicate records, an IPv4-mapped address, and 4,000 addresses over TCP.
- A target in a pending zone goes to the resolver, so an account cannot capture a name by creating its zone. Hosted private addresses are served: any client can already query them.
- 5,000 UDP queries for distinct dead targets of one zone all got replies, while another zone's cold targets took at most 4 ms. After a restart with the target dead, the saved answer was served.
- Signed answers and denials at the apex, a wildcard, and behind a CNAME and a DNAME, with the types ANY, NSEC, RRSIG and 248 (bitmaps read, not validated).
- MX and SRV answers have no additional data for an ALIAS, and it is never glue.
- cli53 lines: an A and AAAA pair, `$self`, a wildcard owner. Differing targets, a routing policy, an alias of type CNAME and a `\052` target get errors that name the line.
- Cloudflare: an export's apex CNAME, filters, batch, PUT, duplicates, `/import` and `/export`.
- By reading only: a deferred answer passes the rate limiter once, in `ResponseSender`.

## Fixed in a second pass

- NODATA had the zone's negative TTL, which could exceed the target's. The SOA and the NSEC now have the lowest TTL of the chain (`AliasAnswerTest`).
- `notify_targets` could be set on a zone with an ALIAS. An index would need a migration that rewrites the segments of every large zone, so that write scans the zone first (`AliasTest`): 0.7 s for 800,000 records, in one run.
- A transfer checks its first page, up to 32,768 RRsets or 1 MiB, before its first message. A scan of more would delay that message for every large zone.
- A local cluster dropped the documentation ranges and served loopback. It now does the reverse; the API's `--allowed-networks`, which allows connections, is unchanged.

## An ALIAS beside `notify_targets`

The scan ran outside the transaction, and only for the setting. `AliasPolicy` now decides under the domain lock, and `NotifyAliasTest` has each order.

| Write | Rule |
| --- | --- |
| The setting | The history since the scanned version must be listed and add no ALIAS. Otherwise 429 or 422 |
| An import or a large revert | It has read every name, and tells its commit whether one has an ALIAS |
| A rollback, also past a deletion | If the zone has targets, the transaction refuses it once; the point is scanned, and the write repeated |

Requiring the scanned version itself would never succeed in a busy zone, and refusing every rollback to before the setting would block recoveries that need no ALIAS.
The price is a scan before each rollback of a zone with targets: by the figure above, about a minute for 60M records. That was not measured.
