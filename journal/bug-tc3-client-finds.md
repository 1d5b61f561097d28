# tc3-1 to tc3-4: four faults in plain use of the clients

Found by an independent test (model-run). f822414 has all four.

| | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| tc3-1 | `records add ... TXT -hXYZ` exited with 0 and saved nothing | picocli read the value as clustered short options, and ignores errors once help is requested | No clustering | `ClientCommandsTest.refusesAValueThatStartsLikeTheHelpOrVersionOption` |
| tc3-2 | `curl --http1.0` exited with 0 after 19,770 of 150,000 records | HTTP/1.0 has no chunks, so a closed connection ends the body | A `Content-Length`. Refusing HTTP/1.0 would break proxies that speak it | `ZoneFileTransferTest.declaresTheLengthOfAnExportOverHttp10` |
| tc3-3 | After a deletion was undone, the listed point of an earlier import got 409 | The point stayed with the deleted id, and so asked for a second restoration | The points and record ids move to the new id | `RollbackTest.undoesAnImportOfAZoneThatWasDeletedAndRestored` |
| tc3-4 | `DELETE` with `{"dry_run": true}` deleted the zone | The body was never parsed, also for credentials and sites | 422 | Three rows of `InvalidRequestTest` |

Each test failed without its fix.

**Costs.** An HTTP/1.0 export is formatted twice. After a restoration, the deleted id no longer has rollback points, so `CloudflareRecordsTest.restoresIdsFromEachPointOfADeletedZone`
now sends its second rollback to the id that the list shows. Points that an earlier restoration left behind still need the restored zone to be deleted first.
Cloudflare's `DELETE` requests still ignore their body, because its clients may send one.
