# Review of zones that are signed elsewhere

Cases were staged on a small cluster, with BIND 9.18, Knot, `delv` and `dnssec-verify` on loopback.

## Finds

| Find | Fix | Test |
| --- | --- | --- |
| One zone's long chain searches could fill both slow threads and their whole queue, at 20,000 steps each. ALIAS answers and other zones' slow reads waited behind them | A zone has one search at a time in that queue, and 256 waiting. After 2,000 steps a search goes to the back, and continues from the remembered members, 10 times at most | `ZoneTaskQueueTest`, `ChainSearchTest` |
| A hash counted the same with a salt of 255 bytes, which takes five SHA-1 blocks an iteration | Steps count blocks, and hashing alone gets 2,000 steps. Iterations were already limited to 150 | `ChainSearchTest` |
| `GET /dnssec` answered `off` with an empty `ds`, which is documented as what the parent should have | The state `presigned`, with the DS of each KSK | `PresignedZoneTest` |
| Nothing warned of expiring signatures | An import warns below 3 days, and `due_at` has the first expiration at the apex. For a secondary zone only `due_at` does | `DnssecImportTest`, `PresignedZoneTest` |
| `dnssec-signzone` keeps the serial by default. The import accepted that silently, and secondaries would keep the old signatures until they expired | A warning | `PresignedZoneTest` |
| An unsigned AXFR, an IXFR that signs the zone, a conversion to a primary and a rollback left an unsigned zone that refused every edit. Only imports add their settings to earlier rollback points | A point that does not name `presigned` clears it | `PresignedPolicyTest` |

A zone of four records, with 150 iterations, the longest salt and a name of 111 labels, was enough: 500 queries/s kept both threads busy, and 98% timed out. After the change its queries get SERVFAIL or
time out, and a query for another NSEC3 zone took 4 ms meanwhile (single runs on a busy machine; that query was not timed before).

The first attempt only lowered the limit to 2,000 steps. `ChainSearchTest` showed that a valid zone needs more while deleted names block the backward seek, and would get SERVFAIL.
A budget of steps a second for each zone was not built: it would fail queries while the threads are idle.

## Tried without a find

- Unsigned to NSEC to NSEC3 to NSEC by IXFR from Knot, and a change of the salt to opt-out by IXFR from BIND, the latter beside 3,000 queries/s: 1,050 answers equal the primary's after each step.
- Rollbacks across signed and unsigned imports, of a rollback, and of a deletion; an unsigned import continues the signed serial.
- An outgoing AXFR and an export pass `dnssec-verify`, the export imports without a difference, and RRSIG TTLs are those of their RRsets, in an IXFR too.
- A signed and an unsigned hosted child validate below a parent that delegates them.
- Release 9b5ac332 imported an NSEC and an NSEC3 zone. After the upgrade 224 answers were identical, `verify` found no difference, and edits and reverts worked. Importing the export with its apex made the zone presigned.
- `verify` after these changes, with 800,000 keys.

## Left as it is

- A query may still take 64 steps on its DNS thread.
- The 215 µs of an NXDOMAIN in a large opt-out image were not profiled.
