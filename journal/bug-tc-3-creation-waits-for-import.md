# An active creation waits for a later import (open)

Found by an independent test (model-run). If one build merges the creation of an active zone and a large import, the domain is REFUSED
until the sweep ends. Its changes are `delayed` meanwhile.

**Fixed for a domain that the store has.** Another independent test showed the same for a takeover. There the creation is provably new, and no longer
counts as an import. `ActivationTest.servesATakeoverByCreationThatIsMergedWithALaterImport` failed without that.

**Open for a domain's first build.** A refill of the store makes the same first build, for a zone that an earlier store served whole. Serving it at once
would deny its unswept names. A fix needs proof that no store has served the zone; none was attempted.

**Test.** `FirstBuildTest.servesAnActiveCreationThatIsMergedWithALaterImport`, an expected failure.
