# A relay that cannot collapse

## Problem

At full size, two of 297 relays fell minutes behind at 920 changes/s and stayed there. `bench relay` reproduces that on one machine: a root without an origin, and one relay with 2M zones
whose table files are dropped from the page cache ten times a second. It shares one core with two busy loops, and gets queries.

```sh
sablewire bench relay --dir D --cpus 31 --competitors 2 --evict --query-rate 2000 --timed-rate 5
```

The times below run from the append until the relay reports the frame as applied, which it does every 20 ms. Queries cannot time it here, because they exceed what a third of a core can answer.
Each is one run of 30 s at a load average of 50 to 65.

| Version | Cold store, 2,000 queries/s: p50 / p99, ms | Replication and compaction, µs per edit | Warm store, 30,000 queries/s: p50 / p99, ms |
| --- | --- | --- | --- |
| `00a62f17` | 11,542 / 22,780, and rising | 98 + 38 | 1,773 / 3,579 |
| Verdicts, and no priority batches | 18 / 51 | 38 + 3 | 196 / 897 |
| **Also replication first from a lag of 100 ms, not 2 s** | 20 / 72 | 38 + 0 | 36 / 195 |

The first two changes were measured only together. Three things gave a lagging node more work: each edit waited for a read from disk, priority batches read that state a second time, and
at a lag of 2 s compaction left `SCHED_IDLE` and took a tenth of the CPU time.

## Verdicts

A root guards a commit, hands its frames and their verdicts to the children, and then writes it. A verdict has two bits for each batch, without trailing zeros, and a checksum that binds it to the frame
and the position: usually 4 bytes. [edge-throughput.md](edge-throughput.md) had rejected this because it delays the relays. The delay is the root's guard.

| Option | Verdict |
| --- | --- |
| **Beside the unchanged frame, and optional** | Chosen. Frames keep their checksums, by which nodes compare logs, and releases can mix |
| Roots send finished RocksDB write batches | Not built. At 60,000 edits/s decoding is 1.7 of a relay's 21 µs, and the query cache needs the keys anyway |
| Relays check the rejections themselves | Not built. It would not notice a root that wrongly accepts |

The relay keeps the guard, for three cases:

- **A root that replays after a crash** may find a domain ahead of its cursor, and then cannot know the outcome. That frame has no verdict.
- **After a failed commit**, readers have seen some of its domains. A verdict would write their older batches again, so verdicts are ignored up to that position. After a restart that is harmless, because the barrier hides it.
- **An older parent** sends none.

`GuardShortcutTest` simulates a chain of three replicas with all three. A relay still reads its store for the fragments of a batch above 512 KiB, which it has just written, and for an image's pointer when that changes.

**The cost is independence.** A root whose state of a domain is wrong, with valid checksums, now misleads its subtree about that domain. Digests find that, and then discard all those replicas and not only the root's.
Letting a majority of roots overrule the relays was written and dropped: a root that bootstraps from a damaged one would then overrule every site.
