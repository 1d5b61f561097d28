# Review of name tables, draining, rate limits and the wait for slow sites

The cluster had TLS, one root and four relays on two levels, on a shared machine with a load average of 35 to 100. Each case ran once unless a count is given.

## Finds

### Any relay could drain every site

`SetDrained` needed only the cluster token, which every relay has. A compromised relay could otherwise harm only its own subtree's data; now it could withdraw all routes, across restarts.

| Option | Decision |
| --- | --- |
| Forward the operator token, whose hash each node has | No. Draining a compromised relay would give it that token |
| One new token for all nodes | No. The first drained relay could replay it |
| Send the state down the tree | No. A root must still tell an API node from a relay |
| **A token for each node, from the encryption key and its name** | Built. API nodes need no new secret, and send one token for each key, so a new first key breaks nothing |

A relay that reported its own address under another site's name still got that site's token at a drain. The request now carries an HMAC of the address and the state instead, which the real node refuses (`DrainSwitchTest`).
A timestamp or a challenge would not do: the impostor could forward either at once. It can still swallow the request, as it can forge any report.

### A slow site that changed its parent ended the wait

The wait counted only reachable sites, and a site is unreachable between two parents. An unreachable site now keeps its last sample, so it costs at most one period, like a stalled one.

A zone of 40,000 large names was imported while one relay was paused for about 85% of the time. Its parent was killed 0.7 s after the others had the image. Seconds since the root had it:

| Build | Commit | The slow relay has the image |
| --- | --- | --- |
| Before, parent not killed | 4.5 | 3.9 |
| Before, two runs | 1.8, 1.8 | 4.6, 4.3 |
| After | 7.7 | 7.3 |
| After, with a relay that had just started and missed the deadline of 11 s | 3.4 | 12.9 |

## Tried without a find

| Subject | Case | Result |
| --- | --- | --- |
| Name tables | 294 edits and deletions of nested names and wildcards, and 13 imports, in a plain zone and one with an image. Each zone got 8,000 queries/s on each of two nodes, and a heap histogram showed loaded tables. One node was killed and emptied | 34,163 answers equalled a model of RFC 4592. A counter never moved back in 121,868 reads |
| | 17 imports between plain keys and images, while a relay was paused five times for 5 s | The counter never moved back in 44,018 reads |
| | Quarantine, checkpoints and the memory bound | Read only: each replica has its own tables, and every write passes `recordWrites` |
| Rate limit | IPv4, IPv6, the same and another /24, and an ALIAS within the zone, with `--rate-limit-exempt none` | TC after the burst; other networks unaffected |
| Cookies | Valid, forged, from another address, nine lengths from 0 to 41, duplicated, without a question; 20,000 mutated queries | As RFC 7873 says. Every query got a reply, and none SERVFAIL |
| Signed flood | 40,000 random names/s on one DNS thread, beside 200 new signed names/s in another zone | The other zone got all 1,000 answers, signed, in 15 ms on average |
| Draining | A relay two levels down, stopped, restarted; customer and cluster tokens | The state stayed; 503 with advice for the stopped node; 403 and 401 |
| Stopping | Two SIGTERMs | `/ready` failed, and DNS answered for the 3 s of the delay |
| Alerts, units | `promtool test rules`, `systemd-analyze verify` | Passed; the latter only noted the missing installation |
| Downloads | 20 imports for a relay on one core that was paused during the first 12 | At most 10 downloads ran at once. All zones answered after 12 s, and no query took over 170 ms |
| Progress reports | NaN, negative, or growing beyond 1, in `DistributionWaitTest` | The wait ends after one period, or at the timeout |

Not run: an ALIAS answer that waits for a resolver, which passes the same `ResponseSender`; a slow patch; the operations page in a browser.
A site reports no progress while it waits for a patch, so after one period the import commits and that site answers from its pin.
