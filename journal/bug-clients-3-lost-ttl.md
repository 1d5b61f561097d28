# clients-3: `records set` undid a concurrent change of the TTL

Found by an independent test (model-run). Without `--ttl`, the command read the TTL and wrote it back unconditionally.
`records add` had `If-Match`, which covers the whole zone, and so ran out of attempts beside edits of other names.

Giving `records set` that header would have given it the same failure. Both commands now send one request, whose members `keep_ttl` and
`keep_records` are resolved under the domain lock.

Test: `ClientCommandsTest.keepsConcurrentEditsOfTheSameRRset`.

Cost: an older API node refuses these members with 422, and such edits are not forwarded.
