# Imports as jobs

Times are single runs of the importer in one process, on one PostgreSQL without a standby, on a shared 32-core machine whose load
average was 60 to 115. They separate factors of two, and nothing finer. Nothing here was run at full size.

## Problem

An import had to commit before a builder saw it, so a giant zone was rewritten in place. It deleted the edits that were saved while it ran.
If any had been, it compared the zone again after its commit, which took 180 s for 60M records. An hourly import of one bad file evicted
the good rollback point in five hours.

## Which RRsets an edit addressed

`changes` had names and types, but not their pairs, and the types of an RFC 2136 update were only those that it changed.

| Option | Cost |
| --- | --- |
| A table of the job's edits, written while a job exists | Each write must learn under its lock whether the zone has a job: a column in the lock query, and an index entry for each edit. `update_zone_settings` and older API nodes would not write it |
| **Always store the pairs in `changes`, unless they are all names times all types** | Null for an edit of one name or one type. Otherwise 8 bytes a pair. No write knows about jobs, and none takes a further round trip or statement |

The job reads the changes after its start and follows their history tokens. So a missing change, a fork and an import by an older node fail it,
and cannot lose an edit. Changes of a domain with an open job do not expire.

## Rounds

A round copies the live value of each edited RRset, which may be newer than the edit. The later edit's round repeats it. So rounds are
idempotent, and a node that adopts a job starts again from the first edit, with no stored state. `runner_id` fences the former runner.

An invalid merge waits for the last round, because a later edit may undo it. Then the whole name stays as it is. Dropping only the file's
conflicting RRset was the first idea: with a CNAME in the file, an A record in the zone and an edit of a TXT record, the name would have lost both.

The last round is at most 2,000 changes or names, plus one change, and 2,000 postponed names. With random single edits of a packed zone of 2M names:

| Edits a second | Kept RRsets | Last round: names, write latency | From the image to the commit |
| --- | --- | --- | --- |
| 350 | 4,839 | 13, 17 ms | 0.3 s |
| 3,300 | 47,910 | 129, 40 ms | 4.8 s, for the backlog of the load |
| All that 1,024 clients could send | | Refused three times, after 49 to 87 ms | Had not ended after 60 s; the fifth refusal fails the job |

A round and an edit both rewrite one segment for each name, on one thread, so the rounds cannot outrun a zone that is edited at its limit.
Parallel rounds would need a shared lock on the job that does not starve its heartbeats, and disjoint segments. They were not built.

## One comparison

An RRset that no edit addressed is the same in all of the comparison's snapshots, and an addressed one is kept. So the comparison skips
addressed RRsets, and its decisions hold at the commit: mass deletion, the list of differing names, and that nothing differs. Without that,
30 edits during the upload of 5 records into an empty zone were a mass deletion.

Loading starts at the first difference in any range. The part before it is merged again afterwards, without a comparison. A rewrite pays nothing for
that, and an unchanged file is never loaded. Such an import still takes a version, which holds its idempotency key. A serial alone is no difference.

A synchronous import that needs no image stores no plan. It commits one more transaction than before, the job's creation.

## Retries

A copy with the same key cannot just wait for the original, whose client may be gone without a trace. Both upload, and the first with a whole file
loads it. The job fails with its last request. A first version let the slower request read the faster one's commit as a foreign import, and answer 409.

## The load

At full size the load took about 260 s with 0.4 cores busy. Every batch updated its generation's row and held that lock through its commit, so the
four loaders shared one commit at a time. Now batches take `FOR KEY SHARE`, and each loader's last batch adds its counts, if every batch's last key is
still there. The comparison also reads one page ahead; the two changes were not measured separately.

| Load of a rewrite of 10M records | Before | After |
| --- | --- | --- |
| `commit_delay` of 20 ms, as a model of a slow standby | 15.0, 16.2 s | 8.3, 6.0 s |
| No delay | 2.9 to 4.9 s | 4.5 to 7.3 s, on a busier machine: the sort, which did not change, took 3.3 to 4.2 s against 2.3 to 3.0 s |

Sort and load take about 2 CPU seconds for each million records in the API process. The best wall time was 5.2 s for 10M, or 31 s for 60M if it scales.
The sort, the load and the compilation do not overlap: the load needs the whole sorted file, and the builder starts when the job is loaded.

## On a cluster

A `--small` cluster, whose API node has one import thread, with 10M records. Sort and load took 53 to 65 s each time.

| Request | First byte to `in_sync` | Stored, staged |
| --- | --- | --- |
| Rewrite, beside 780 edits, which were kept | 67 s | Yes, yes |
| 786 differing names | 58 s | Yes, no |
| No difference | 68 s | No, no |
| Rollback | 15 s | Staged |
