# Idempotency keys and commit deadlines

## Problem

A write that timed out on a paused API node committed after the client's retry and its later writes: 49 values went
backward in 53 faults. The request had waited in the node's socket buffer or queue, and nothing marked it as a copy.

## Keys

The delayed original can arrive after the retry, so every keyed write needs a lookup, not only retries.

| Option | Verdict |
| --- | --- |
| A table of keys | Another row, index and expiry job for each change. Not built |
| No index: scan the domain's recent `changes` | 15,000 rows for each second of the window on the hottest zone. Not built |
| A cache on the node that owns the domain | Needs one of the others after every change of owner. Not built |
| The existing `changes.request_id` and its index | Chosen: the key is saved and expires with the change |

A hash makes each insert and lookup touch a random index page. So the id of a version 7 UUID keeps its 48 bits of time,
and only the other 80 bits are a hash of account, zone and key. A copy republishes the original event, because 2xx
promises the change log's acknowledgement.

## Deadlines

The round trip that takes the locks also reads the database's clock. The node then adds the time that remains of its 15 s,
and the last statement before COMMIT compares. No two machines' clocks are compared, and a pause can only shorten the
deadline. A COMMIT that is delayed after that statement still holds the domain lock, so no later write overtakes it.

A node cannot see how long a request waited before it was read. It dates requests to the start of its own last pause,
which covers a stopped process but not a network that delivers late. `Sablewire-Deadline` covers both. Our clients do not
send it: a laptop with a wrong clock could write nothing.

## Checks

A request without either header was sent to a stopped API node, which resumed after 16 s: it answered 503, and the zone kept
its version. At 12,000 changes/s with version 7 keys, the lookup took 2 to 6 us of a primary's 140 to 220 us for each change.
The index insert was not timed alone.
