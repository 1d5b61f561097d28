# Review of the edit path

A model that had not written the code read it against the four promises: the hint stream and the skipped barrier, one writer for each shard, the verdict in the append stream,
the backlog reader and the lanes, the status subscription, and the write operations. It found no lost write, no step backward and no wrong answer beyond the known one below.

## Findings

| Finding | Change | Test |
| --- | --- | --- |
| A backlog whose last offset has no record, such as the marker of a product's Kafka transaction, stayed open until the partition's next event. Meanwhile the consumer polled every 2 ms, and the committed offset stayed behind | After an empty poll, a range follows its consumer's position | `BacklogReaderTest`, which failed without it |
| The README limited the [abandoned forwarded write](bug-writes-7-forwarded-write-undoes-later-write.md) to writes without a deadline. One with a deadline undoes a later write too, until that deadline | The README says so, and when writes are forwarded | `ForwardingTest`, as `@KnownBug` |

That bug stays open, and now arises from 200 writes a second instead of 1,000, and at any rate on a node that is distant from the primary. No small change closes it:

| Option | Why not |
| --- | --- |
| The sender holds a zone's later writes until the owner has answered the abandoned one | The later write can arrive at any other node |
| The owner asks the sender under the domain's lock | Exact, but a distant sender would put its round trip back into every transaction's lock time |
| The owner returns a write whose zone changed after it was sent | It compares two clocks, and returns most writes of a busy zone |

## Staged

A `--small` cluster had 24,000 zone creations in two partitions and no running API node, so neither hints nor the outbox could hide a lost event. With `--max-queue-mib 1`, its builders
were killed four times while they read the backlog, twice with a second builder in the group. Every restart skipped again from the committed offset. In the end the offsets equalled the log's end, and `verify` found no difference.
This was one run of 64 s, and is not in the suite.

## Only read

| Area | Why it holds |
| --- | --- |
| Hints | Only `BatchResults` publishes through `HintServer`, after `WriteTransaction.commit`. A transaction without changes, as for a repeated key or a retried `COMMIT`, confirms its reads first. The outbox publishes without hints |
| Skipped barrier | An unconfirmed snapshot never flags a fork or clears a failure, and never finishes an event above its version |
| Verdict | A rejected, malformed or fragmented batch, and the opening of a replica, raise the last rejection's position. The builder then reads the states |
| Owners | Two API nodes that cannot reach each other both own a shard. They compete for row locks and take the outbox's lease in turns |
| Assignment | Each move lowers the count of distant partitions or the imbalance, and raises no earlier one, so the loop ends |
| Deferred unpacking | Every operation that reads the history or replaces a generation runs alone, and unpacks at once |
| Lost commits | The full check is skipped only if `version_skips` is empty and each remembered change has its row |
| Restore and switch | Their steps have the same order as before the split |
| Names | The fast paths accept only lower-case letters, digits, `-` and `_`, within dnsjava's limits |

Not tested: a change log that is truncated during a backlog, and real distant sites.

## Replaced tests

| Test | Verdict |
| --- | --- |
| `HintChannelTest`, `ShardTest.deliversEveryHintInOrderOverTls` | `HintServerTest` covered sizes and malformed messages, but not TLS. It now does |
| `ForwardingTest`'s ownership case | As strict for owners. Substitutes are no longer spread over all nodes, by design, and `ShardOwnersTest` asserts the exact one |
| `ChangeLogGrowthTest` | Nothing showed that an empty `--api-peers` disables hints. It now asserts that none arrived |
| `DnssecTest` | As strict. Its foreign key had been a point off the curve, which is now refused |
| `DnssecImportTest` | Stricter: the same warnings, and one more with its text |
| `ParentReaderTest` | Stricter: a denial has the parent's SOA, and a new case refuses the zone's own |
