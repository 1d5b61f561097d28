# Queries on a node that cannot answer them all

## Problem

Once a starved relay kept up with the log ([relay-verdicts.md](relay-verdicts.md)), queries still saw its edits 20 s late. The UDP buffer holds 40,000 queries, which is 230 ms on four cores,
and 20 s on a third of one. Every answer then came after its client's timeout.

## Options

`bench relay --cpus 31 --competitors 2 --query-rate 6000 --timed-rate 5`, one run each on a busy machine. The time runs until a query sees the edit, and includes the polls that are dropped.

| Option | p50 / p99, ms | Answers/s |
| --- | --- | --- |
| Answer the whole queue | 18,706 / over 10,000 after the run | 1,729, all late |
| **Discard a queue that has not been empty for 1 s, and then every 100 ms** | 110 / 412 | 788 |

| Not built | Why |
| --- | --- |
| A smaller buffer | A fast node needs it for pauses ([dns-scheduling.md](dns-scheduling.md)) |
| Resize the buffer to the node's rate | The kernel keeps what is already queued |
| Receive timestamps | Every query would pay for them, and the queue would stay as long as the limit |

A discard reads each datagram, so it takes at most a fifth of a thread's time. A node that answers over 40,000 queries/s never discards.
