# A deleted name got NODATA from a wildcard that a later edit had deleted

- **Found by** an independent test (model-run). In a `delayed` zone, one edit deleted `a.zz` and the next `*.zz`. No version gives `a.zz` NODATA.
- **Cause.** The marker of `a.zz` still said that the wildcard exists, so the node took it for an empty non-terminal.
- **Fix.** The records and the own marker of an ancestor or wildcard go before the marker of the queried name. Every edit below them renews theirs.
- **Cost.** One or two more reads for each ancestor of an edited name without records.
- **Test.** `SweepMatcherTest.doesNotMatchADeletedNameWithAWildcardThatALaterEditDeleted` failed first.
