# The statements of a write transaction

## Problem

At 12,000 changes/s, `perf` showed a primary in cache misses of B-tree descents: `_bt_compare`, the buffer table and HOT
chains led the profile. A transaction ran 13 statements and looked up a zone's row four times, a domain's twice, and an
RRset's two or three times.

## Roofline

With 0.7 distinct zones for each change, as in a Zipf batch of 100,000 zones:

| For each change | Before | Now | Least for this schema |
| --- | --- | --- | --- |
| Descents to a random leaf | about 8 | about 4: zone and domain (0.7 each), RRset, its insert (0.5), `changes` | the same |
| Descents to an index's cached end | 3 | 3: request id twice, transaction id | 1 without idempotency keys |
| Statements, round trips for each transaction | 13, 2 | 6, 2 | 2, 1 |
| WAL bytes | 890 | 840, of which `changes` takes 480 | |

## Options

| Option | Verdict |
| --- | --- |
| One statement reads zones, locks domains and reads names; one writes, by `ctid` | Chosen |
| No locks: read, then update where the version is unchanged | One conflict aborts a whole batch, so it needs the locking path as well. Not built |
| Cache rows on the owner, and commit in one round trip | Most of a Zipf batch misses any cache. Not built |
| One `changes` row for many versions | Changes the format that builders and products read, and merges only 30% of the rows. Not built |

The combined read has one snapshot, older than its locks. Every change raises the domain's version, so it locks a domain
only at the version that it sees. Otherwise the zone goes to the lane that takes the lock first.

## Measurements

The first comparison, one cluster after the other, showed the new statements 13% slower; the unchanged builder was 84%
slower in the same run, so it measured the shared machine. Both versions then ran at the same time against one server, without
HTTP or Kafka, counting the CPU time of their backends. Load average about 100, one run.

| Load | Before, us per change | After |
| --- | --- | --- |
| 15,000/s, Zipf, 182 changes in a transaction | 108 | 89 |
| One zone, 1,750 in a transaction | 30 | 23 |
| 500/s, 1.8 in a transaction | 1,157 | 1,204 |

That is 18%, where the count of descents had suggested 35%: the repeated descents found their pages in the CPU's cache.
Small transactions gain nothing. The profile is now flat.

Autovacuum analyzed the four busy tables 17 times in that run, for plans that use no statistics, so generated clusters set
`default_statistics_target` to 10. Its gain, like that of LZ4 on the change log, was not measured alone.
