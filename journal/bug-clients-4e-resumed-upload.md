# A resumed upload replaced the zone with the file's tail

Found by an independent test (model-run). `PUT zonefile` ignored `Content-Range`, so the records before the offset were deleted. It now answers 400.
Test: `ZoneFileTransferTest.resumedUploadChangesNothing`.
