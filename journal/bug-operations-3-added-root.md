# Status ignored an added root

- **Found by** an independent test (model-run). Changes were `in_sync` while the new root served old data.
- **Cause.** Clients watched only the roots of their flags.
- **Fix.** A root announces itself to its peers, which store and list it. Clients watch the listed roots too, for status only. Such a root can be retired.
- **Test.** `SyncStatusTest`.
- **Limit.** A root that has never reached one of its `--peers` stayed unknown, until [a later fix](bug-edge-11-small-leads.md).
