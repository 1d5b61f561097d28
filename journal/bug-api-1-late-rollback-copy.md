# api-1: a late rollback deleted or restored another point

Found by an independent test (model-run). An API node paused within a rollback. The client retried elsewhere and imported a file. The
first node then deleted that import's rollback point or, without a key (leads-8), restored it.

## Cause

A rollback was a read, a claim and a write, and the restore of a deleted zone had two more writes. The claim named the
generation, which by then was the point of another version. An interrupted restore (leads-7) left its empty zone, because only one of its writes could have the key.

## Fix

`RollBack` and `RestoreZone` are write requests. Their transaction looks for the key, locks the point by zone and version, and uses it.
A restore still takes two or three versions, so builders see the same history as before, and the last one has the key.
Adding the version to the claim would have fixed api-1 alone; it was not built.

## Tests

`RollbackTransactionTest`. It uses the new requests, so it cannot run on the old code. It fails if the version is not compared, or the restore lacks the key.
`RollbackRetentionTest` lost its step with a claim, which no longer exists.

## Cost

A restore moves the zone's Cloudflare record ids within its 15 s deadline.
