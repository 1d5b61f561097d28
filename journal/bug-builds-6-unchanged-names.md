# An RFC 2136 update during a sweep was only partly served

Found by an independent test (model-run). A name that the update set to the imported value kept its older address, although the
update was `in_sync`.

`editNames` listed only names whose rows differed, but the edge did not have those rows yet. It now lists every name of the
request, prerequisites included, for the Cloudflare API too. If no RRset differs, the type is ANY, because names without types
mean a full build. Test: `WriteRulesTest.listsTheNamesThatAnEditorLeavesUnchanged`. It failed with the fix disabled, and the
reproducer holds (one run).
