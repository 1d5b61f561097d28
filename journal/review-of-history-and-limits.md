# Review of the history, revert and account limits

A reviewer who wrote none of the code listed the promises of `history.md` and `accounts.md`, read the code behind each, and ran them on a `--small` cluster
with two API nodes, two shards and no standbys, through HTTP, the Cloudflare API, `nsupdate`, `dig` and the client commands. The machine was busy, so times are rough.

## Finds

| Find | How it showed | Fix, and its test |
| --- | --- | --- |
| **An import dropped records of its file.** A revert during the job counted as an edit of each of its types at each of its names | Revert `a A` and `b TXT`; the file's `a TXT` and `b A` were missing after a 200 | A revert stores the RRsets that it changed. `KeptEditsTest` |
| **History listings ended an API node.** A change was never split, and nothing bounded the listings | One request deleted 29 MB of escaped TXT data. Its page had 144 MB; eight at once gave an `OutOfMemoryError` at a heap of 512 MiB | An edit above 8 MiB spans pages, and listings take slots. The same eight requests then got 41 MB each. `HistoryListerTest` covers the pages; the slots have no test |
| **A deletion scanned all of `rrsets` for each row.** Older than both features. A session keeps its generic plan, and for a table that was analyzed nearly empty that plan joins without the index | A revert in a zone of 6,000 RRsets held the domain's lock for over 90 s; that zone's writes got 503. `EXPLAIN` on an empty copy showed the plan | Delete by `ctid`, as updates do. The deletion of record ids and the lookup of uncertain commits had the same plan. `WritePlanTest` |
| **Rollbacks had neither `rrsets` nor `counts`:** every large one, and a small one to a point of the deleted predecessor | Listing | Two small generations are compared under the lock. A large rollback inverts the undone change's counts, corrected for later edits. `RevertTest` |
| **A patch of limits did not apply at once on its node** if that node forwarded the write to one with the old policy cached | 2 of 8 writes got 403 after a quota was raised | The node does not forward that account's writes for 5 s. `AccountLimitsTest` |

Rejected: comparing both generations of every large rollback. It would give counts in all cases, but would make the emergency path scan the zone twice.
A wrong guess: 40 concurrent listings of a 30 MB change would exhaust the heap. They got 200 or 429; it took text that is four times its RDATA.

## Not fixed

- The counts of a large import include kept edits, and its rollback inherits that error (`ImportCountsTest`). An edit after the comparison would need the file's value, which the merge has overwritten.
- A large rollback past a deletion or a second large change still has no counts.
- A write whose statement outlives its connection keeps its locks: the backend above ran for over a minute after the API node had closed the socket.
- A token with only `zone_ids` can import, change settings and delete its zones, as in the previous release. Only `names` and `types` forbid that.
- `PATCH /rrsets` can delete most of a zone without confirmation. Only imports and reverts ask for it.

## What held

| Area | Cases |
| --- | --- |
| Replay and revert | Two random runs, each of 7 zones with up to 12,000 RRsets and about 600 steps: edits through three interfaces, imports (synchronous, asynchronous, paused beside edits), rollbacks, reverts, and another account's zone of the same name. Four zones had a concurrent editor. In the five smaller zones the replay gave the zone, and each revert and rollback the records of its version; in the two largest, each revert was compared with a listing. Usage equalled a count of the listing. The second run forwarded writes and archived changes after 20 s |
| Revert | `If-Match`; one `Idempotency-Key` on both nodes at once, and with another version; mass deletion; beside an import job; a NAPTR record that only imports accept; 20,000 and 120,000 RRsets; versions of a sibling, a predecessor and the future |
| Other accounts | A sibling zone, a name that another account created again after its deletion, and tokens limited to zones: 404, and no foreign change listed |
| Paging | Limits 0, 1 and 10,001; empty, meta-type, apex and wildcard filters; the largest `since_version` |
| Storage | Archiving, a partition move, and restores of an older and then a newer backup: the same history, working reverts and exact usage. After the change to deletions, three moves beside 4,300 edits with deletions lost nothing |
| Expiry | With a retention of 24 s, the oldest change was 25 to 28 s old, and the list had no gap |
| Quotas | Edits in each interface, `$GENERATE`, small and large rollbacks and reverts, a zone's restoration. Deletions and equal-sized writes pass over a quota. With 8 writers one node stopped at exactly 200 records and 30 zones; two nodes at 200 and 32, within the documented overshoot |
| Rate | 120 requests in 5 s at 20 a second, on both nodes and both HTTP interfaces, with `Retry-After`; 5 of 40 updates in 1.4 s at 2 a second, and SERVFAIL for the others |
| Suspension | HTTP, Cloudflare, updates, signed queries, AXFR, IXFR, revert, and an import that was already uploading |
| Limited credentials | Renaming into and out of scope, writes that change nothing, comments, batches, deleting a whole name, apex NS, cancelling an import, rollback, revert, rebuild, settings, forwarded writes |

`verify` then found no differing key in 999 domains.

Not run: failovers, `accept-history`, data of earlier releases, and zones above 120,000 RRsets.
