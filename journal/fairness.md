# Fairness between accounts

## Problem

One account's 2,000 one-record edits a second, at names that hold 240 KB, raised every other account's p99 from 21 ms to 17 s, and got no 429.
Nothing after the API knew an account, limits counted names, and a group that exceeded its read limit sent all its domains to the first-in, first-out bulk lane.
After an outage of 60 s, new edits waited 20 s behind the backlog.

## Design

| Part | Why this way |
| --- | --- |
| Events carry the account, the name count and the names' bytes | The writer has them for free. They only order builds, so a missing or false value cannot change a scope |
| One weight: a key, or 256 bytes | A root applies about 300,000 keys or, by estimate, 75 MB a second. The ratio was not tuned |
| One start-time fair queue for lanes, stagers and scan pages | Unlike round robin, it takes a cost that is known only afterward, as for a full build |
| A budget of large edits in the targeted lanes; the excess is bulk work | Order alone does not help, because bytes queue in the edge log, after the lanes. The bulk lane already had a window. A fixed size threshold would send every customer's large edit behind the flood |
| "Large" is per event | A hot zone's merged small edits must not be paced |
| An account gets a stager while it holds fewer than are free | A scan cannot be preempted, and one scan can use all scan threads. Sixteen accounts' giants can still fill the stagers |
| A second consumer reads the backlog | Hints would carry new edits only while none is lost. Builds already accepted events in any order |
| The backlog lane is defined by age | It then also covers outages of the database and the store, whose backlog is already in the queue |
| A heavy account has its own backlog samples | With fair builders, a random sample is usually another account's, and fast |
| Bisection after a read limit | The read does not tell which domain exceeded it. With bytes in events it is rare |

## Each step's gain

A `--small` cluster on a 32-core machine with a load average of 60 to 80, one run each, so only large differences count. 200 accounts send 920 changes/s.
Their p50 / p99 until DNS answers, in ms:

| Load | Before (`00a62f17`) | Fair lanes, the budget, the second consumer |
| --- | --- | --- |
| 1,000 edits/s at 240 KB names | 50 / 10,814 | 81 / 1,380 |
| Edits of 500 names, 64 at a time | 147 / 778 | 72 / 298 |
| New edits after 30 s at 10,000/s without a builder; the drain | 2,975 / 6,218; 10.4 s | 241 / 493; 9.5 s |

The first row's 1.4 s remained because the bulk window still counted keys: a root's `fetch` stage averaged 95 ms. With bytes in that window and in admission (`cc9cf207`),
on a default cluster on an idle 32-core machine, one run each. The earlier column is from `9b5ac332` on 16 cores, so it is no controlled comparison.

| Load | `9b5ac332` | `cc9cf207` | The heavy account |
| --- | --- | --- | --- |
| None | 13 / 21 | 20 / 31 | |
| 2,000 edits/s at 240 KB names, 2,000 zones | 216 / 7,613 | 45 / 93 | Full rate; in sync 2.5 s after its last reply (4.4 s before) |
| The same at 60 KB of random text | 1,804 / 8,183 | 70 / 149 | Full rate; 0.7 s (1.8 s) |
| Edits of 500 names | 155 / 439 | 130 / 219 | 210,000 names/s (223,000) |
| 14,000 small edits at a time | 476 / 1,180 | **403 / 1,115** | 29,400/s (26,300) |
| New edits after 60 s at 10,000/s; the drain | 3,668 / 19,743; 28 s | 180 to 430 / **2,600 to 2,900** in the first two periods of 5 s; about 9 s | |

In the last row, the second builder joined during the drain. We infer that the tail is new events of a moved partition, which its next owner read at the end of its backlog.
The consumer therefore skips only to the last 2 s. With that, `bench backlog --small --up=--builders=2 --zones 5000 --duration 30` drained 267,000 changes in 7.3 s, with new edits at 213 / 632 ms, in one run at a load average of 80.
**The default cluster was not measured again.** Nor were the stagers' shares, bisection, the heavy account's samples and the status subscription by themselves.

## A flood of small edits

Of the 403 ms above, 366 pass before the API's reply. One machine, two API nodes, 8,000 edits at a time, a load average of 40 to 80, one run each:

| Design | Others beside small edits; heavy account | Others beside 500-name edits; heavy account |
| --- | --- | --- |
| Main | 298 / 762; 27,500/s | 99 / 290; 569/s |
| A window of names in progress for each account, sized by Little's law, with a queue before it | 101 / 688; 14,400/s | 32 / 74; 124/s, with 17 idle cores |
| Separate threads and transactions for an account with over 2,048 queued names | 224 / 941; 26,500/s | 95 / 376; 319/s |

The window trades the heavy account's idle capacity for latency, and leaves the flood's p99. Separate transactions gained nothing that this machine could show.
Both are in the history, as "Queue an account's writes beyond the window that gives it full throughput" and "Commit a heavy account's writes in transactions of their own", and each is removed by the next commit.
Refusing sooner cannot fix a p99: a burst of one second must be admitted, and that second is more than 1% of a run.

What stands in the way is work that all accounts share before and after the write queue. The Kafka producer's one thread runs every reply's callback and wakes an event loop for each:
in 5 s of a flood on the busy machine it ran for 0.7 s and waited for a core for 2.4 s, and `publish` averaged 87 ms beside a `commit` of 7 ms.
The next steps would be to pass replies to each event loop in batches, and to stop reading a heavy account's connections.

### Smaller transactions, and the window after all

Eight shared transactions of 2,048 names put up to 16,384 changes ahead of a new write, in the primary and in the standby's replay. With 256 names, `bench fairness` on an idle machine went from a p99 of 1,528 ms to 192, and 128 names gave 450.
**That was misleading.** The runs had a steal of 4 to 6, and the generator's four event loops offered only 8,000 to 11,500 edits a second. It now has 16.

A client with a thread for each of 14,000 connections, over 40,000 zones, beside `bench steady`; an idle machine, alternating:

| | Others' p50 / p99, ms | Heavy account, edits/s |
| --- | --- | --- |
| 2,048 names (`b32c5827`) | 509 / 1,464; 441 / 1,284; 423 / 1,040 | 23,200; 27,400; 30,200 |
| 256 names (`66764a0d`) | 290 / 946; 343 / 903; 370 / 1,080 | 21,600; 25,300; 25,200 |

In two of the later runs the write path took 115 ms at the median and the others' replies 340 to 410, so most of the flood waited in shared queues outside it. Which ones was not found: the collector did not pace allocations, and that machine dropped no connection.
The window above needs no such answer, because it bounds an account in every queue between its request and its reply. It returned with two changes. It counts requests instead of names, which had starved large edits.
And a queued write leaves it on its event loop, so that it also closes when the loops are the bottleneck.

The idle machine was not available again. These runs had a load average of 57 to 136, at which an API node's threads waited for a core about five times as long as they ran, and they did not alternate:

| | Others' p50 / p99, ms | Heavy account, edits/s |
| --- | --- | --- |
| 256 names | 515 / 4,820; 327 / 1,364; 331 / 4,933 | 13,400; 22,900; 8,900 |
| And the window | 178 / 699; 142 / 349; 145 / 523 | 9,100; 14,300; 9,600, and 17,000 to 47,000 replies of 429 |

The smaller transactions first brought a regression. A batch ended at the first write that did not fit, so beside edits of 500 names another account got one write for each of them: 1,884 / 6,435 ms.
A batch now passes over such an account, which keeps its turn: 129 / 396 ms, at a load average of 107. At 20,000 changes/s the cluster used 722 and 627 µs for each, against 570 and 606 on `b32c5827`, with other features and under varying load.

No other account was refused. A flood that is divided among many accounts fills no window, and has only the smaller transactions.

On an otherwise idle machine, alternating, with 30,000 zones and a window of 15 s that the flood nearly fills:

| | Others' p50 / p99, ms | Heavy account, edits/s | Steal, cores | The steady load alone, p50 / p99 |
| --- | --- | --- | --- | --- |
| `b32c5827` | 463 / 1,411; 1,185 / 5,831; 481 / 1,637 | 26,800; 8,300; 23,700 | 0; 14; 0.4 | 15 / 22; 14 / 22; 14 / 23 |
| The window (`6d96e7f5`) | 98 / 278; 320 / 1,261; 101 / 406 | 23,300; 6,800; 22,100 | 0.1; 12; 0.1 | 15 / 25; 51 / 116; 14 / 22 |

**The 250 ms are missed**, in the flood's first three to five seconds; later ones have a p99 of 140 to 190 ms. The heavy account loses about a tenth. [Batches and windows that grow](review-of-write-path.md) came after these runs.

## Not tried

An edit of a large name still costs the name's size on every edge node; it is charged, not made cheaper. A product's flood through SQL has no admission, and pauses the consumer once it fills the queue.
Floods were not run on several shards, through RFC 2136 or the Cloudflare API.
