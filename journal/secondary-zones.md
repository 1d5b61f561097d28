# Secondary zones

Times are single runs of the default local cluster on a shared 32-core machine whose load average was 35 to 45. The options were compared on paper; only the chosen ones were built.

## Where the state is

An IXFR is right only if its base serial belongs to the stored records. A restore and an accepted fork raise a zone's serial, and `update_zone_settings` steps it,
so a secondary that trusted `serial_offset` would skip versions or apply a difference to the wrong base.

| Option | Verdict |
| --- | --- |
| A table with the serial and the primaries | Moves, backups, restores and both kinds of commit must each keep it in step with the records |
| A trigger that corrects `serial_offset` | A `BEFORE` trigger on `zones` is paid for by every edit of every zone |
| **Hidden settings, and `Zone` takes `soa_serial` once `transfer_loaded` is set** | Chosen. They commit, move and are restored with the records, and one constructor covers all writers |

`zone_refreshes` holds only timers, leases and the status, and a trigger creates its rows again. The price: a move or a restore restarts the expiry timer.
Expiry is a flag of the zone's metadata. A status would have changed the domain's owner, which only the operator may do.

## A stale lease holder

A fencing token would have to be read under the domain's lock by edits and by import jobs, which other nodes adopt. Both already check `If-Match`, so a refresh sends the version
that it read before it asked the primary. The lease then only saves work, and needs no synchronous commit. The price: a change of a setting during a long AXFR makes it start again.

## Slow primaries

Streaming into the sorter would overlap the sort, which is a tenth to a fifth of the time below. But it holds an import slot for as long as the primary likes, and two accounts would fill a node's slots.
So the messages go to the spill space first, and a stalled transfer costs a socket and a virtual thread. It also creates no job before its last signature is verified.

The download reads only record boundaries and SOA serials. dnsjava verifies the TSIG of a copy in which one NULL record spans all answers, and the import's threads decode the records later.

One index orders all due zones. Leaving out busy accounts in the query would scan their backlog at each poll, so their zones are claimed and deferred, for a time that doubles.
3,000 new zones of one account, created in 5 s, took 16,000 deferrals: 2,900 were loaded after 22 s, and the last few waited over 40 s while slots were idle. Other accounts do not wait for that tail.

## Where the time goes

| First AXFR, until three edge nodes answer | Total | Download | Decode and sort | Load | Rest of the image, and commit |
| --- | --- | --- | --- | --- | --- |
| 10M mixed records from Knot, with TSIG | 22.8 s | 13.6 s | 2.0 s | 2.7 s | 4.1 s |
| 20M A records in random order from a generator, unsigned | 15.6 s | 6.3 s | 2.8 s | 4.8 s | 1.4 s |
| The same again with a new serial; nothing is stored | 9.3 s | 5.0 s | 2.3 s | 1.8 s | |

The first guess was that the download was too slow. A client that only discards the bytes took 12.7 s from the same Knot, so that is the limit there.
60M records were not run, for lack of disk. In proportion they take 47 s from the generator, and 137 s from that Knot, of which 76 s are its own.

From a signed NOTIFY until all three edge nodes answer, for 300 single-record IXFRs from Knot: p50 34 ms, p90 49 ms, p99 141 ms, and at most 1,537 ms, on a cluster that was a minute old; that outlier was not analyzed.
The response to the NOTIFY took 6 ms, with a confirmed read and a synchronous commit. The SOA query before the IXFR and a second read of the zone could be saved; neither was measured alone.

## Recovery, by hand

21 secondary zones on a `--small` cluster, one with 30,000 records: a backup at serial 5, a transfer of serial 6, and a restore over the live data. All zones served exactly serial 6 when the restore returned.
After half of the partitions had moved to a second shard, each shard had one queue row for each of its zones, the refresh timers fetched serial 7, and `verify` found no difference.
With a million rows that are not due, the queue takes 129 MB and a poll reads 3 pages. A million real zones were not run.
