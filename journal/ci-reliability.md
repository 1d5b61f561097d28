# Why single tests failed in CI

## Problem

Two submissions each passed two full runs here, and then failed one test of 566 in CI. All system tests were read for causes that need a slow or unlucky moment, as were the newer unit tests with threads,
sockets or PostgreSQL. The full suite then ran beside other work, at load averages of 90 to 150 on 32 cores.

## The failure

`OutgoingTransferTest` threw `NumberFormatException` for "error". It polled a secondary with `dig +short` right after starting it, and took any output of seven words for an SOA record.
dig's first attempt found the port closed and printed `;; communications error to 127.0.0.1#PORT: connection refused`, which has seven words. Its second attempt got SERVFAIL, which prints nothing.

A loop that starts a server and runs that command got this output in 1 of 120 starts of Knot DNS, and in 0 of 120 of BIND. The product's listener answers that query with a record, which would make 14 words.
The rate limit was a wrong guess: loopback is exempt, and it drops nothing.

## Finds by reading

None of these had failed in a recorded run.

| Cause | Fix |
| --- | --- |
| About 25 queries were one UDP datagram, half of them with a timeout of 2 s. Some could precede the opening of the port, and an edge node discards a queue that lags by a second | `DnsQueries` retransmits until the first response, and never repeats an answered query. It also runs dig, removes its lines about failed attempts, and checks its exit code |
| Tests used BIND and Knot before they listened or had loaded their zone | `SecondaryServer` and `PrimaryServer` wait for that |
| Unbound gives up after about 2 s of silence, delv after 10 s, and Knot's TCP connections after 0.5 s and 5 s | Longer timeouts; delv runs again after a timeout |
| Unbound's source ports included the tests' reserved range | `outgoing-port-avoid` |
| Awaitility catches the uncaught exceptions of every thread, so one test could fail the waits of the seven others | Off for the system tests |
| `BenchmarkTest` flooded the shared cluster, whose other tests do not repeat a 429 | It has its own cluster |
| certbot and lego allowed 5 s for propagation | 15 s. Neither can wait for a condition |
| `DnssecTest` had to observe a state that lasts 2.5 s, between two runs of delv | It also accepts the state that follows. The test still requires that both keys were replaced |
| `DegradedBrokerTest` searched whole logs for an isolation | It searches from the fault on |
| `RetireSiteTest` read a file that an emptied root may not have written yet | The wait continues |
| A released port block was the next to be reserved, while NOTIFYs still went to it | Blocks are used in turn |
| `TestPostgres` closed its ephemeral port during `initdb` and between a crash and a restart, while other JVMs asked the kernel for ports | A bound socket that does not listen holds the port |
| `DnsServer` on port 0 took a free TCP port, and failed if that UDP port was in use | It tries another. Test: `DnsServerTest.choosesAPortThatIsFreeForUdpToo` |
| `ForwardingTest` expected the owner to save each write, but after a commit of 1 s the entry node rightly saves it | Only the three tests of a stalled owner use that timeout |
| `ImportJobTest` had to load 21,000 records before a deadline of 3 s | 8 s |

## Full runs

| Commit | System tests | Failures |
| --- | --- | --- |
| `05ebd8f3`, before these fixes | 566 | None |
| `38cdd8c3` | 569 | None |
| `dd8b614e` | 570 | `DataAgeTest` |

`DataAgeTest` found a race in the product. A restarted edge node exported `sablewire_edge_data_age_seconds` a few milliseconds before it had loaded its saved age, and the test's scrape read 0.003 instead of over 8.
The gauge is now registered after the load. The test is unchanged.

Nineteen of the newer system test classes also passed three more runs, as did 28 unit test classes with threads or sockets. No run left a PostgreSQL process behind, so the backends that once outlived their server remain unexplained.

## Not changed

- `fsync=off` for `TestPostgres` would remove disk stalls, but change the timing of every database test at once.
- `DegradedBrokerTest` still fails if one broker gets no CPU time for 450 ms in the second after the fault, or most get none for 2 s within its minute. Such a broker counts as fast, by design.
- `PromisesTest` needs 2,000 saved writes of about 5,000, and most runs of `PlantedBugTest` have 4 s to show their bug.
