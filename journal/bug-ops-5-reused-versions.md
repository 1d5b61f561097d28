# Version numbers of a forked history (partly open)

A lead of a review (model-run). An independent test (model-run) then showed the open part: a shard went back to a physical backup, and gave the number of a lost write to another write.
The first client's `If-Match` overwrote that write, and after `accept-history` its own change was `in_sync`.

## Fixed

| Case | Cause | Fix | Test in `WriteRulesTest` |
| --- | --- | --- | --- |
| `If-Match` with a lost version above the database's passed | Only "the zone changed later" was checked | 412 for a version above the domain's | `refusesIfMatchWithAVersionThatTheDatabaseHasLost` |
| After the acceptance, a discarded version passed for a zone that is not the owner | Only one zone got the acceptance's version | Every zone of the domain gets it, as in a restore | `refusesIfMatchWithADiscardedVersionForEachZoneOfAnAcceptedDomain` |

Both tests failed without their fix. A client that sent an arbitrarily large version to mean "any" must now send `*`.

## Open: a number that was given twice

Later fixed by [version skips](version-skips.md).

The two clients send the same bytes, `If-Match: 3` or `GET changes/3`, and need opposite answers. So no rule at those requests is right for both, and the number must not be given twice.

| Option | Why not |
| --- | --- |
| Skip numbers after a forced promotion | A server that goes back by other means cannot tell. A builder also takes a gap for expired changes, and would overwrite the edge's only copy instead of flagging the fork |
| Compare with the edge before each write | Every write would depend on a root. It still misses versions that were saved but not built |
| Answer 410 for every reused number | It is false for the second client. The edge keeps only its last token, so the first reused number is not known either |
| A history token in versions | A new client protocol |

None was built. `refusesIfMatchWithALostVersionWhoseNumberIsReused` is expected to fail. No number is reused if `accept-history --all` runs before clients write again and the lost writes had been built.
