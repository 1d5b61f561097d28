# The operator token on edge nodes

**Problem.** Edge nodes guard their admin endpoints with the operator token, and each held it in a file. One stolen site
could therefore administer every zone.

| Option | Outcome |
| --- | --- |
| A separate token for edge endpoints | Rejected: those endpoints are specified to take the operator token |
| Edge nodes ask an API node | Rejected: a site that is cut off could no longer be inspected |
| Accept the token or its hash | Rejected: a hand-written configuration would still put the token on every site |
| Every node gets only the SHA-256 hash | Chosen. API nodes and builders also only verify it, so there is one flag for all roles |

A generated token has 192 random bits, so a fast hash suffices. A site still sees the token if an operator sends it there.
The cluster token remains shared; [deployment](../docs/deployment.md#security) lists what a stolen node can do with it.
