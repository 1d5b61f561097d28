# Amplification, signing floods and stopping a node

## Amplification

One source got every answer of 1,060 bytes to queries of 44, at any rate.

| Option | Decision |
| --- | --- |
| Count responses for each network, and drop above the limit | Not built. A busy resolver without cookies, and our own benchmarks, send thousands of queries a second for answers that amplify nothing |
| Count identical responses | Not built. A wildcard or a compact denial gives an unlimited number of different large answers |
| **Count the bytes beyond three times the query, and truncate above the limit** | Built. No query is dropped, ordinary answers touch no bucket, and no host list is needed for probes |

The cost: a forged flood is still reflected, at up to three times its size. A resolver without cookies that needs more than about 500 signed denials a second from one node gets the rest over TCP.
The buckets are 262,144 words without keys, so memory is fixed and no flood of sources evicts a victim's state.

Cookie secrets derive from the DNSSEC key file, because all edge nodes have it, it has 256 random bits, and its lines already rotate. The cluster token may be typed by hand, and each cookie would allow guessing it offline.

On loopback with the exemption removed, one run each:

| Client | Result |
| --- | --- |
| dnsperf, 10,000/s for 1,058 bytes, queries of 42 | Mean reply 61 bytes; 1,058 from an exempt source. None lost |
| dnsperf, 30,000 NXDOMAIN/s | None limited |
| dig from the flooded address | Answered after BADCOOKIE, or over TCP with `+nocookie`. A second node accepted the cookie |
| Unbound 1.17.1, which has no cookies, from the flooded address; 2,000 new large names/s | All 10,000 answered, in 0.9 ms on average |

## Random signed names

Each costs a signature, so a core answered about 13,000 a second. The rest were discarded from the shared queue, together with the queries of all other zones.

The time for which the queue has not been empty cannot show overload: any closed-loop client keeps it from emptying. The server therefore reads the queue's size (`SO_MEMINFO`), at most every 2 ms and only after a full read.
Above 512 KiB, new signatures have a budget for each zone, and a query beyond it gets TC.

The first version left the overload state as soon as the queue was short. That held the queue at the limit, so it was never empty, and the [discard](dns-overload.md) still dropped 10 to 19% of another zone's queries. The state now lasts 250 ms.

The node had one DNS thread and was pinned to one core, which other processes also used: the 32 cores had a load average of 30 to 135. dnsperf sent 35,000 random signed names/s from an exempt address,
and 2,000 queries/s to another zone. `bench steady --rate 50` ran beside them. "After" includes the [name tables](dns-name-tables.md).

| Build | Other zone's queries lost | Edits, p50 / p99 in ms |
| --- | --- | --- |
| Before, seven runs | 57 to 80% | 29 to 463 / 119 to 2,140 |
| After, four runs beside four of those | 0.2, 0.5, 1.7, 6.2% | Not measured: a stopped relay kept the benchmark waiting |
| After, four runs at a load average above 100 | 1.7, 1.9, 25, 33% | 76 to 1,613 / 794 to 2,941 |

Every edit arrived, before and after. These runs cannot show whether edits got faster or slower; that needs an idle machine.
A limited query still costs its lookup, so a flood above the node's unsigned rate delays all zones, as any flood does.

## Stopping

A fixed delay before each stop would slow every test and `local down`, and a delay that only deployments set would go untested. The node waits only if a health check got 200 from `/ready` in the last minute,
and counts from the first 503, so a node that was drained earlier stops at once. The launcher's own probe excludes the drain check, so it starts drained nodes and does not count as a health check.

The drain state is a file on the node, not a key in the log: it has to be settable while the origin is away.

dnsperf sent 3,000 queries/s for 8 s through a UDP proxy that checked `/ready` every 0.5 s and withdrew a node after three failures. With SIGTERM and a delay of 3 s, none of 24,000 was lost; with SIGKILL, 3,132. One run each.
