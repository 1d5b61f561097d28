# An SQL reset served the built-in nameservers

Found by an independent test (model-run). `update_zone_settings` with `null` gave `ns1.sablewire.example.` despite
`--default-nameservers`.

Only API nodes knew the defaults. They now store them in `setting_formats.default_value` (V14_1) at their start, and every 10 s if
they have any, for shards that are added or recreated. The function substitutes them. Test:
`ProductInterfaceTest.resetsToTheDeploymentsDefaultAndConvertsAnEmailAddress`. It failed with the fix disabled, and the reproducer
holds (one run).

**Limits.** A new shard lacks the defaults for up to 10 s. If API nodes have different flags, the last writer wins.
