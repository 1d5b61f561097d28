# Joining relays shared one checkpoint source

- **Found by** a benchmark on separate machines: five of 30 relays shared one source ([joining-nodes.md](joining-nodes.md)).
- **Cause.** The choice was limited to near nodes before it compared uploads.
- **Fix.** If all near nodes are uploading, the nearest idle relay is taken. A distant root still is not.
- **Test.** `ParentSelectorTest.spreadsJoiningNodesOverDistantRelaysWhileTheOnlyNearOneUploads` chose the near node five times without the fix. It was not repeated with real distances.
