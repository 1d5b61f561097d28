# ALIAS

Problem: an apex cannot be a CNAME, and customers point it at CDNs whose addresses change every minute.

## Where targets are resolved

| Option | Cost | Verdict |
| --- | --- | --- |
| The origin resolves, and writes addresses as changes | 1M aliases with TTL 60 would be up to 17,000 changes/s to every site, and stop while the origin is away | No |
| Every edge node refreshes every target on a timer | 17,000 lookups/s on each of 300 sites, mostly for names that the site is never asked | No |
| Each node looks up what it is asked for | One lookup per TTL and target in use. The first query waits, and a node has a last good answer only for what it was asked | Chosen |

These figures are arithmetic, not measurements. Hosted targets use `QueryResolver` itself, one zone at a step, so they need no cache and change in the query's own snapshot.

## The type number

PowerDNS uses 65401, but customers can already store any private-use type, and that data must keep its meaning. Every release has refused 128 to 255,
so 248 cannot be in any database. The existing check also keeps it out of RFC 2136, inbound transfers and `TYPE248`, with no new rule and no migration.

## Fairness without accounts

Edge keys hold no account, and adding one would change the metadata key of every zone. Shares are therefore per zone. Plain round robin was the first design: an account
with 512 zones whose targets time out would hold every slot for 5 s at a time. Half of the slots are now reserved for zones whose last lookup was quick, so each such zone can take one only once.
In `LookupQueueTest`, another zone's lookup then starts at once beside 2,000 zones that time out. Entries are per zone too: a shared one would wait in the queue of whoever asked first.

On a `--small` cluster on a busy machine, in one run: while one zone got 10,000 queries/s for 30,000 targets that never answered, 1,000 first queries of another zone's
cold targets all got NOERROR, in 2 ms on average and 12 ms at most. At 20,000 queries/s the edge process used 14 µs of CPU for a stored A record, 24 µs for a hosted target and 25 µs
for an external one, with the refreshes of 1,000 targets with TTL 5.

## What counts as a failure

NXDOMAIN replaces the last good answer, as in RFC 8767: a deleted load balancer's address soon belongs to somebody else.
A name with only private addresses is treated the same way. As a failure it would have told customers which internal names exist.

## Transfers

External addresses change without a serial, so a secondary cannot follow them. Refusing before the first message needs to know whether a zone has an ALIAS,
which takes a fourth trait: an index on `rrsets` and a flag on packed segments. The transfer instead ends with REFUSED when it meets one, and the secondary discards it.
The cost is a wasted partial transfer, and that `notify_targets` can be set on such a zone.
