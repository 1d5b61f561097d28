# DNSSEC as a setting flip

**Problem.** A signer with a stored chain rewrites a 60M-record zone for each switch-on, key rollover and signature refresh. No edge key here depends on another name, so
signing had to happen at query time, and the keys had to reach 300 sites without being readable on the way.

## Decisions

Only the cache was built twice. The other rejected options were reasoned about, not measured.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where the database holds keys | A hidden setting, `dnssec_keys`. Versions, the planner, moves, backups and restored deletions then need no new code | A table: each of those would have had to learn it |
| Where the edge holds them | In the apex key, with an 8-byte fingerprint in the metadata. A cached signature needs no key | In the metadata: at over 255 bytes it would leave the query cache, and every query would pay a RocksDB get |
| How a write changes them | Keys are generated before the lock, and a command is applied to the stored state under it | Read, then write with `If-Match`: it would keep failing in a busy zone |
| The edge's encryption key | A hash of the API's, so operators keep one secret and edge nodes cannot read TSIG secrets | A second independent file: one more secret whose loss is final |
| An edge node without that key | Does not start without the flag; SERVFAIL with a wrong file | Unsigned answers, which a forwarder would cache and validators reject |
| When the old ZSK may go | After the signature lifetime of 4 days, which bounds every TTL | After the zone's highest TTL, which takes a scan |
| Unreachable edge nodes | They delay a wait, because a cut-off node still answers | Counting only reachable nodes, as `in_sync` does |
| A switch-off | Ends only after the parent's DS is known to be gone, and a wait | A timer alone: a registrar that ignores CDS would leave the zone bogus |
| Secondaries | Refused | A transfer with a full NSEC chain: 60M signatures for each AXFR and each refresh |
| Provider | Amazon Corretto Crypto Provider, by earlier figures for one core: 51,000 signatures/s | Conscrypt 41,000, Bouncy Castle 11,000, the JDK 6,500 |

## Speed

`bench dnssec --records 1M --duration 3` with one DNS thread, on an otherwise idle AMD EPYC machine with 32 cores. Answers per CPU second of the whole process, from a zone
in an image. Each figure is the median of three rounds, which alternate with Knot 3.2.6. `uniform` has up to a quarter of cache hits in its last round.

| Queries | Caffeine cache (`a5ac5e73`), one run | Flat cache (`f38e71df`), three runs | Knot in those three | Ratio |
| --- | --- | --- | --- | --- |
| `hot`: 10,000 names | 68,900 | 74,600, 76,200, 49,800 | 15,000, 15,800, 12,700 | 3.9 to 5.0 |
| `uniform`: all names | 26,000 | 30,800, 32,000, 26,300 | 14,900, 15,700, 14,500 | 1.8 to 2.1 |
| `absent` | 16,700 | 17,200, 19,500, 17,800 | 7,200, 8,400, 8,100 | 2.2 to 2.4 |
| `unsigned` | 90,500 | 88,400, 92,600, 87,100 | 112,300, 114,500, 111,300 | 0.8 |

**The cache.** On a busy machine, `perf` put 29% of the node's CPU time for absent names in Shenandoah, which marks the whole heap in each cycle and found seven objects for each entry.
With flat arrays it was 5%, and 64 MiB hold 580,000 signatures instead of about 160,000. On the idle machine the gain was only 3 to 17%, close to the spread between runs.

**The limit** for an absent name is one signature, or 51,000 answers/s. In the profile AWS-LC had 39% of the CPU time, compiled Java 17%, RocksDB 13% and the kernel 9%. The unsigned NXDOMAIN path is the next gain.
A `--small` cluster, which runs without C2, gave 40,400, 15,000 and 11,800 against Knot's 11,100, 11,200 and 8,000 on the busy machine.

The native library is loaded by the first signed query, off the UDP threads. That query took 0.8 s on the busy machine. Loading it at start-up would charge every node that signs nothing.

## What the validators showed

- Both accept an unsigned hosted child for which its signed parent has no NS rows, because the DS denial claims a cut there.
- Of the resolvable queries among 1,000 to 50 random zones, Unbound 1.17.1 rejected five, all of type CNAME or DNAME below a DNAME. It rejects the same queries
  to a zone that Knot has signed in advance, so `DnssecTest` leaves them out.
- Wrong guess: SERVFAIL for a DS at an unsigned cut looked like a bad proof. Unbound was searching for the nameservers of the child, which a test on a high port cannot name; a stub zone fixed the test.
- No resolver follows a referral in the tests, for the same reason. dnsjava verifies those proofs in `SignedAnswerTest`.
