# Contradictions between the documents

A review (model-run) of `f822414` listed 20 statements that two documents made differently. The code was changed where it fell short of the stronger one
and a fix was possible. Where both described the same behavior, the shorter one had left out a condition.

| No. | Subject | Result |
| --- | --- | --- |
| 1 | When a change is saved | Same behavior. A 2xx needs the commit and the change log's acknowledgement, and the commit alone is delivered |
| 2, 19 | 429 during a failover; conditions of the primary's detection | A failover's backlog no longer triggers shedding. The deployment page now gives the conditions |
| 3 | Retention ends a fork | [Code fixed](bug-contradiction-3-retention-ends-fork.md) |
| 4 | Exactness after a hand edit or a fork | No version exists that these keys could equal. Both cases are now named with the promise |
| 5 | Atomicity above 64 MiB | A batch is one record that every node holds in memory, and 20,000 RRsets can be 1.3 GB. The bound stays, and all three documents now give it |
| 6 | Edits during a sweep | The builder never makes them wait. A link that is slower than the sweep delivers one domain's batches in order, which monotonicity needs |
| 7, 8 | The Bloom filter's memory; two nodes that disagree | Code fixed: the filter is capped, roots break a tie, and the auditor rotates over the roots |
| 9 | Revocations after a restore | Code fixed with K10 |
| 10 | Start of the 15 s deadline | A slow upload cannot count, or no large import could be saved. The changelog was corrected |
| 11 | Retries of the command line | Code fixed: the import of a regular file is retried with a key. A pipe cannot be read twice |
| 12, 13, 14 | `--bootstrap`, the list of operator cases, supervision | Wrong sentences or links, corrected |
| 15 | Proxied records in a Cloudflare export | Kept. A Cloudflare client expects a proxied origin address to stay hidden, so that endpoint refuses it instead of publishing it |
| 16 | Importing an export | The keys end unchanged. A sweep must set the `has_*` flags before it knows that nothing differs |
| 17 | Moves and SQL writers | A session on the old shard cannot be rerouted by the server; it gets `55M00` without any effect |
| 18 | TLS everywhere | DNS and RFC 2136 have none. The security table now lists them |
| 20 | One archive name for several releases | The name stays, because scripts use it. The changelog names releases by commit |
