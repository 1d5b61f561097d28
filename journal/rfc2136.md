# RFC 2136 on the one write path

**Problem.** An UPDATE adds and deletes single records under prerequisites, while the write path
replaces whole RRsets.

| Option | Outcome |
| --- | --- |
| Read, compute, then write with `If-Match`, and retry | Not built. It needs a read for each message, and in a burst to one zone all but one writer would retry |
| Pass a pure function that runs under the domain lock | Chosen. The transaction reads these names anyway to check the CNAME rule, so prerequisites add no round trip and messages share group commits |

The only other lookup, from account and zone name to zone id, is cached without expiry. A stale id
fails in the transaction as not found, and the message is then resolved once more.

Two runs of `dnsperf -u -c 16 -q 500` with TSIG over UDP gave 12,300 and 15,200 updates/s with no loss
(5,000 zones, one node of each role, no standby, a shared machine with a load average near 70). AXFR of
5,000,000 records to `dig` took 12.2 s, of which `dig` itself used 7.4 s of CPU.

## Decisions

- **A CNAME conflict is ignored**, as section 3.4.2.2 requires, although the HTTP API refuses it.
  Changes to the SOA or to single apex NS records are refused, because they are settings and ignoring
  them would report a success.
- **Queries read the database**, not an edge node. OpenTofu reads each record back straight after its
  update and would otherwise race with propagation.

## Replays

A captured update could be sent again within its fudge window and undo a later change.

| Option | Outcome |
| --- | --- |
| Refuse a signing time older than the key's latest (RFC 8945 section 5.2.3) | Not built. It refuses valid updates from parallel requests and from two hosts with one key, and still accepts a replay of the latest message |
| A cache of MACs on each node | Not built. A replay to another node, or after a restart, passes |
| Acknowledge every repeated MAC without applying it | Rejected. A client that reuses a message id within one second can produce the same bytes for a new update, which would be acknowledged and lost |
| Store the MAC in the update's `changes` row and look it up under the domain lock | Chosen. No extra round trip, no table to expire, and atomic with the update |

A copy gets NOERROR only if its update section would change nothing, and SERVFAIL otherwise, so the reused
message id is an error and no loss. Prerequisites are not checked again: a retransmitted "add if absent" used
to get YXDOMAIN from its own first copy. An update that was refused leaves no row, so its copy is evaluated anew.

## Wrong guess

Returning a delegation's NS RRset in the answer section looked sufficient for a management listener.
OpenTofu's `dns_ns_record_set` then failed with "Missing Resource State After Create", and passed once
an NS query at a delegation got a referral.
