# Version numbers were reused after lost commits

The open part of [ops-5](bug-ops-5-reused-versions.md) and [ops-6](bug-ops-6-unbuilt-versions-reused.md). A database that went back cannot tell, so the evidence must be outside it.

| Option (all reasoned, only the last built) | Result |
| --- | --- |
| Skip after every restart or promotion | Complete, but each failover would rebuild every edited zone and move its serial |
| Skip after a forced promotion | Misses physical backups and servers without the agent |
| Versions from the clock | Steps above 2^31 break SOA serials |
| One minimum version for a shard | A small domain would jump by the largest one's version, and new zones would not start at 1 |
| **A witness in each API node, and a relative skip** | Chosen |

`VersionWitness` keeps the node's last commit and the shard's latest change, in memory and in a file. Commits are lost from the end, so a lost commit that the node has seen implies that one of these is lost.
Each write transaction checks both. A loss adds 10^8 to `version_skips`, and each domain skips with its next change, so no row is rewritten at once. The witness holds the total too: a second
return to the same backup skips further. A restore adds a skip when neither Kafka nor the edge store can bound the lost versions.

A builder took any gap for expired changes, and would have overwritten the edge's only copy. The token of a skipping version therefore has a fixed low half, by which `ChangeHistory` still flags the fork.
A new kind of change or a column would have changed the event format.

**Cost.** Up to three statements in the locking round trip of each group commit, and four polls a second for each shard and node. After a loss, each domain's next change is a full build.

**What remains**, each with a `@KnownBug` test in `LostCommitsTest`. A number can still be reused
- if no API node that writes has seen a lost change: all lost their directories, or the loss is within the last poll interval and its writer is down or checks later;
- by a product that writes before any API node has checked;
- by a domain whose creation was lost and that is created again. Its zone has a new id, so `If-Match` and the change status are not fooled.

The first two need a witness outside the API nodes, such as a check of the change log before each write. The third needs every new domain of the shard to start at 10^8, for good.

**A lost number passed `If-Match`** if another zone of the domain made the skip: the zone's own version stayed below the number, and the domain's was above it.
A write now also refuses a number between its zone's version and the end of the last skip. Raising the other zones' versions instead would have refused their true last version too.

**Tests.** `VersionSkipTest`, `WriteRulesTest.refusesIfMatchWithALostVersionWhoseNumberIsReused`.
