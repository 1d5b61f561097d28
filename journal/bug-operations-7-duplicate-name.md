# Two relays had one name

- **Found by** an independent test (model-run). 193 of 200 edits were `in_sync` while a relay served older data.
- **Cause.** Names were ordinals of the host list's lines, and a parent replaces a child of the same name.
- **Fix.** `deploy generate` matches API, builder and edge nodes with the previous layout, and numbers new ones above it. Refusing the list instead would have kept retired relays in `verify` for good. A relay that finds its name at another connected address stops answering.
- **Test.** `GenerateCommandTest`, `ParentSelectorTest`, `EdgeTreeTest`.
- **What failed.** At first a root compared only its own subtree, which by the code misses a duplicate below another root. With the final
  version, a second process with a running relay's name answered SERVFAIL, and the first kept answering.
