# tc3-1 to tc3-6: faults in plain use of the clients

Found by an independent test (model-run). f822414 has all but tc3-5.

| | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| tc3-1 | `records add ... TXT -hXYZ` exited with 0 and saved nothing | picocli read the value as clustered short options, and ignores errors once help is requested | No clustering | `ClientCommandsTest.refusesAValueThatStartsLikeTheHelpOrVersionOption` |
| tc3-2 | `curl --http1.0` exited with 0 after 19,770 of 150,000 records | HTTP/1.0 has no chunks, so a closed connection ends the body | A `Content-Length`. Refusing HTTP/1.0 would break proxies that speak it | `ZoneFileTransferTest.declaresTheLengthOfAnExportOverHttp10` |
| tc3-3 | After a deletion was undone, the listed point of an earlier import got 409 | The point stayed with the deleted id, and so asked for a second restoration | The points and record ids move to the new id | `RollbackTest.undoesAnImportOfAZoneThatWasDeletedAndRestored` |
| tc3-4 | `DELETE` with `{"dry_run": true}` deleted the zone | The body was never parsed, also for credentials and sites | 422 | Three rows of `InvalidRequestTest` |

Each test failed without its fix.

`RollbackTest.keepsTheDeletionsPointAfterARestorationFromAnEarlierOne` shows that the moved point of the deletion still has its records and settings.

**Costs.** An HTTP/1.0 export is formatted twice. After a restoration, the deleted id no longer has rollback points, so `CloudflareRecordsTest.restoresIdsFromEachPointOfADeletedZone`
now sends its second rollback to the id that the list shows. Points that an earlier restoration left behind still need the restored zone to be deleted first.
Cloudflare's `DELETE` requests still ignore their body, because its clients may send one.

## Later finds of the same test

| | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| tc3-5 | An account got 3 of its 4 AXFRs beside another account's one | A regression: the rule "half of what the others leave" was meant for memory and reads | Transfers have a fixed half again | `BlockingExecutorTest.givesAnAccountItsFixedHalfBesideAnother`, which fails if the shares are not fixed |
| tc3-6 | A rollback kept a later comment and TTL 1 | It removed only the successors of retained rows, and a record that was never listed has none | It also removes the rows written since its point | `CloudflareRecordsTest.dropsALaterCommentOfARecordThatHadNoIdAtTheRollbackPoint`, which failed without the fix |
| Lead | An import dropped `cf_tags` silently | Zone files carry no attributes | A warning | A row of `MisreadRecordsTest.warnsOnTheLine`, which failed without it |

**Cost of tc3-6.** A rollback scans the zone's record ids, and removes at most 50,000 such rows so that it still meets its deadline. Beyond that, a later comment could survive, until [ops-9](bug-ops-9-rollback-with-many-record-ids.md).

The test also saw inexact import counts in 61 of 798 replies, under retries and concurrent writes. They were not classified: the documents define the counts as a comparison
during the import, and a copy's as one with the zone's current state.
