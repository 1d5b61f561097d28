# `explain` mixed two versions of a zone

- **Found by** an independent test (model-run). Beside writes of another type at the same name, 58 and 73 of 200 explanations of an edit that changes nothing listed a `put` with a stale value.
- **Cause.** The new values came from the dry run, and the old values and `version` from a later snapshot. Settings and the status had the same fault.
- **Fix.** The explainer applies the change again to the snapshot's records and zone. Repeating the dry run until both versions agree was rejected: it would never end for a busy zone.
- **Tests.** Both of `ChangeExplainerTest` failed without the fix.

The tester's script holds: 0 of 200 (one run).
