# Zones that are signed elsewhere

Problem: a signed primary could not have us as a secondary, and a signed file was refused, because answers lacked the stored signatures and proofs.

## Finding the covering record

A denial needs the chain member before a name or a hash. Edge keys may not depend on other names, or targeted builds would stop being exact.

| Option | Verdict |
| --- | --- |
| Compile an index of the chain | Crosses names |
| Store NSEC3 owners under a prefix of their own | One seek, but the key order of the database, the images, the history, exports and transfers would all need the mapping |
| Seek backward until a member | No format change. In an opt-out zone, any number of unsigned delegations lie between two hashes |
| The same, and after 4 steps also walk the chain forward from an earlier member | Chosen: it costs twice the shorter walk |

The earlier member is the closest of the apex, a remembered member, and the one before a prefix of the hash, which passes a cluster such as `shop1` to `shop999999` in a few seeks.
The forward walk also covers deleted names, at which a backward seek gives up. After 64 steps the query leaves its DNS thread, and after 20,000 it gets SERVFAIL;
the members that it passed are remembered, so the next query continues from there.

Mean store reads of 2,000 random searches, from `ChainSearchTest`, cold ones included:

| NSEC3 records | Other names | Remembered members read after 4 steps | Read first (chosen) |
| --- | --- | --- | --- |
| 3,000 | None | 4 | 4 |
| 3,000 | 3,000 random | 5 | 5 |
| 3,000 | 50,000 random | 10 | 6 |
| 300 | 50,000 random | 8 | 2 |
| 3,000 | 50,000 with the prefix of the target | 8 | 2 |

In an image of 500,000 random delegations, 1,000 of them signed, an NXDOMAIN cost the edge process 330 to 340 µs of CPU before that change and 210 to 220 µs after it.
Those are two runs each of dnsperf at 3,000 queries/s, on a busy machine, so only rough. The rest was not profiled.

## A setting, not a trait

The apex's RRSIG could mark such a zone, but every query with the DO bit would then read the apex, and signatures that an earlier release stored would come alive.
The import or transfer sets the hidden `presigned` instead, which also pins the serial. The import that clears it names all apex settings, so that its rollback point restores the signed SOA and NS after later edits.

## What failed

- A large import assembles the names before its first difference twice, and the second pass had a fresh report that allowed loss. It dropped their signatures. The commit's count of RRsets refused the
  generation, in one of two runs. The same pass would have refused a Cloudflare export's apex CNAME. It now uses a copy of the import's report.
- Answers equal BIND 9.18's in 3,000 random queries for each kind of chain, with two exceptions. BIND denies SOA queries with TTL 0, and for a name that an empty wildcard matches it omits the NSEC that proves that wildcard.
