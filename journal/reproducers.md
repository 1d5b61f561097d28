# The reproducers and the upgrade, after the redesign

The 119 reproducers of known bugs (121 scripts) had last run before images replaced sweeps, imports became jobs and relays began to apply verdicts.
All ran once on `05ebd8f3`, three or four at a time, on one machine of 32 cores at load averages of 25 to 290. Models wrote and restaged them.

**98 hold as written, 20 hold restaged, and one was broken and is fixed.** Fifteen of them, edge-6 included, ran again on `dd8b614e` and hold.

## Broken and fixed: edge-6

A relay with a full disk keeps answering with old data, so a change must stay `pending`. The script's verdict was "holds", but its log showed five of five edits as `in_sync`:
it excuses a relay that has been without a parent for 1.5 s, and each reply came after 1.54 to 1.56 s.

| Code | Edits that were `in_sync` while the relay served the old address |
| --- | --- |
| `9b5ac332` | 0 of 5 |
| `05ebd8f3` | 5 of 5, in both runs |
| With the fix, `e5ba920b` | 0 of 5, in both runs |

After a failed write the relay drops its link and searches for a parent. The new [backup feed](stalled-parent.md) delivered the same frames before that search had ended.
They failed again, and the replicator spent its backoff of 1 to 2 s without a parent. The feed now waits for the end of one search; `ParentUpstreamTest` fails without that.
The restaged script excuses nothing. A search can still wait up to 1 s, as in `9b5ac332`, so a slow relay can count as unreachable for a moment.

## Hold restaged

Seven scripts kept a zone `delayed` with `--sweep-rate`. A *held zone* below is an unstaged import (`--import-staging-timeout PT0S`) with 8 to 20 MB of random text,
whose image must reach two relays at 1 MiB/s. The restaged scripts were not run against code that has their bugs, and nobody else has reviewed them.

| Case | As written | Restaged |
| --- | --- | --- |
| builds-7, builds-8, history-2, history-9 | `--sweep-rate` is gone | A held zone. The set-up fails if it is released too early |
| builds-6 | Likewise | The update arrives during a staged import, and in a held zone. Three edge nodes are checked, also after the import's commit |
| backup-3 | Likewise | The restored zone's image spreads at 1 MiB/s. Three edge nodes are checked |
| backup-7 | Likewise; runs `verify` on the forked domain | A held zone. `verify` follows `accept-history`, and must exit with 0 |
| backup-1 | Runs `verify` on the forked domains, where 1 is the documented exit code | `verify` follows `accept-history --all`, and must exit with 0 |
| leads-3 | **Held without testing anything:** the import was staged, so the activation was served before the deletion | A held zone. The activation must be `delayed` after the deletion |
| operations-2, operations-3, operations-7, K41 | A generated deployment has no default nameservers | Sets them |
| stress-3 | "Broken": the first import got 200 after 16 s, and the concurrent one the documented 409 of a running job | Only the second import retries a 409. Both must get 200 |
| stress-5 | At a load average of 236, a TLS handshake of the other account was reset. Handshakes are shed by source address, and both accounts had one | The heavy account has its own address, at a load average of 139. **This is weaker:** it says nothing about accounts behind one address |
| edge-4 | Waits for a former log line | Waits for the present one |
| storage-7 | Waits until a restarting etcd member is removed | Strikes during its trial run |
| backup-8 | Its restore is refused | Then runs `accept-history --all` |
| backup-9 | Expects writes without a key to be forwarded | Sends keys |
| outages-1 | Waits up to 55 minutes for the connection slots to run out | Waits 240 s; 18 of 100 were used |

## Hold as written

| Group | Cases |
| --- | --- |
| builder | backup-4, backup-6, builds-1, builds-2, builds-3, builds-4, builds-5, builds-9, leads-4, leads-5, leads-6, outages-3, stress-2 |
| edge | K1, K2, K13, K24, api-17, edge-1, edge-2, edge-3, edge-5, edge-7, outages-2, outages-6 |
| writes | K5, K11, K27, api-1, api-3 (two scripts), api-4, api-6, api-14, connectors-6, connectors-9, connectors-10, history-3, history-4, history-7, history-8, leads-7, leads-8, leads-9, storage-10, stress-1, stress-6 |
| failover | K6, K7, history-5, history-6, leads-1, leads-2, operations-8, outages-5, outages-7, outages-8, storage-1, storage-2 (two scripts), storage-3, storage-4, storage-5, storage-6, storage-8, storage-9 |
| operator | K10, K18, backup-2, backup-5, backup-10, operations-1, operations-4, operations-5, operations-6, operations-9, outages-4 |
| clients | api-2, api-5, api-7, api-8, api-9, api-10, api-11, api-12, api-13, api-15, api-16, connectors-1, connectors-2, connectors-3, connectors-4, connectors-5, connectors-7, connectors-8, connectors-11, connectors-12, connectors-13, history-1, stress-4 |

- K6 saw no signal to delay in any of its three trials, on `9b5ac332` neither. It shows only that this trigger no longer reaches the race.
- operations-1 and outages-4 upgrade a serving cluster of `b055e2c`, which 1.0.0 no longer promises.
- These verdicts compare a duration with a limit, so load can fail them: backup-2, connectors-7, connectors-8, edge-6, K27, leads-6, operations-4, operations-6, outages-3, outages-4, outages-8, and stress-2, -4, -5 and -6.
- These are races, for which one run is weak evidence: api-1, builds-4, connectors-1, -2 and -4, history-1, K1, K5, K6, leads-8, storage-1, storage-5, storage-7 and stress-2.

## Upgrades

`scripts/test-upgrade.sh` with `--small`: TLS, three nodes of each role and three relays. It now upgrades roots before relays, and one of its edited zones is large and packed by the old release.
That zone's export must be the same afterward, and a new import must replace it. Beside the script, 16 clients wrote about 200 edits a second, and every edge node was queried about 30 times a second.

| From | To | Procedure | Large zone | Saved writes | Lost | Longest write |
| --- | --- | --- | --- | --- | --- | --- |
| `9b5ac332` | `b796c4b2` | Rolling | 200,000 records | 53,635 | 0 | 5.7 s |
| `9b5ac332` | `e5ba920b` | Rolling | 2M | 57,003 | 0 | 5.1 s |
| `9b5ac332` | `84f67781` | Rolling | 2M | 51,047 | 0 | 5.3 s |
| `f822414` | `e5ba920b` | Stop all, start all | 200,000 | 6,701 | 0 | 38 s |
| `b055e2c` | `e5ba920b` | Stop all, start all | 200,000 | 5,998 | 0 | 33 s |

`verify` found all six edge nodes identical to the database in each run, and no answer moved back. In the rolling runs the longest write was at the database nodes' step, and the others took at most 1.2 s.
An edge node answered SERVFAIL, or nothing, only around its own restart.

`ReleaseTest` passes with the stored data of all three releases; that of `b055e2c` is `0.1.0.tar.gz`. The archive of `9b5ac332` had a TSIG key that no test used, and now one does.
No archive has a packed zone or Cloudflare record ids. Packed zones are covered by the runs above and by `SegmentTest`; old record ids by neither.

## On the release's code

On `275a84fe`, edge-6 and 14 other quick cases held again; the other 104 ran only on the commit above. `scripts/test-upgrade.sh` from `9b5ac332` passed there too: all six edge nodes served each of 4,153 saved writes, and `verify` was clean.
