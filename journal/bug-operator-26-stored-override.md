# A mistyped `local up --set` could not be removed

A lead of an independent test (model-run). Overrides are stored, so the node failed at every later start until `layout.json` was edited.

`local up --unset` removes one, and a failed `local up` lists the stored ones. Dropping the new overrides after a failure would not do: a running node reads them only at its next start.

`ClusterSizeTest.removesEveryStoredValueOfAMistypedOverride` failed with a flag that does nothing.
