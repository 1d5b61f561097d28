# K3, K4, K44: reconnecting TLS clients on a small API node

Known from earlier runs. Staged on a `--small --tls` cluster whose API node had C2 and was pinned with `taskset`. Five Python processes sent keyed edits, opened a
connection whenever none was idle, and retried until each was saved. One run each, on a shared machine at load averages of 30 to 77, so small differences mean nothing.

| Case | API node | Load | Before | After |
| --- | --- | --- | --- | --- |
| K3 | 2 cores, cold; warm | 500/s for 20 s, timeout 1.5 s | All saved within 1.1 s; 0.1 s | Not run |
| K44 | 2 cores, cold | 600/s for 8 s | All within 1.3 s, no 429 | Not run |
| K3, storm | 2 cores, cold; warm | 6,000 in 2 s | All within 8.0 s; 9.9 s | 10.0 s; 5.5 s |
| K44, slow | 1 core, cold | 600/s for 8 s | All within 9.7 s, 4,286 times 429 | 14.3 s, 18,613 times 429 |
| K4, free core | 1 core, cold | 2,000 in 1 s, timeout 1 s | All within 12.3 s | 15.6 s |
| K3, starved | A third of a core, cold | 500/s for 20 s | **1** of 10,000 in 50 s | 1,286 |
| K4 | A sixth of a core, cold | 2,000 in 1 s, timeout 1 s | **6** in 40 s | 156 |

K3 and K44 did not repeat at their own sizes. The node used 1 to 1.5 cores there, so one core is below that load, and its 429s are the intended answer. The collapse did repeat.

- **Cause.** The acceptor queued every connection on an event loop, which created a TLS engine even for one that it refused. The queue outlasted the clients' timeout, so nearly all handshakes were for clients that had left.
- **Fix.** Once the event loop refuses handshakes, `AcceptLimiter` closes all but 8 waiting connections on the acceptor thread. A connection stops counting when its loop has
  run once more, so an idle one fills nothing. Light source addresses have 8 of their own.
- **Test.** `AcceptLimiterTest` covers the rule. No test shows the collapse, which depends on speed.
- **Cost.** The two runs on one free core were slower afterward. Whether that is the limit or the machine is not known.

## Second attempt

The same set-up with four client processes, a backoff of 0.25 to 0.75 s, and busy loops on the node's core. One run for each figure, at load averages of 30 to 206.
With a sixth of a core the node got 6.7 s of CPU time in 40 s: 2.1 s for the JIT, 1.2 s for the acceptor and only 1.3 s for the event loop.

| Saved in 40 s, of 2,000 in 1 s with a timeout of 1 s | A third of a core | A sixth |
| --- | --- | --- |
| The first fix | 0; 443 | 0 |
| A LIFO queue on the acceptor thread, with an adaptive window | 146; 198 | 4 |
| The same without refusals on the event loop, and with a pause after each read slower than 100 ms | 1,567 | 129 |
| The same, pausing only during an overload (chosen) | **2,000**, in 36 s | 37 |

| Cold node | Load | Slowest write with the first fix | Now |
| --- | --- | --- | --- |
| 1 core | 2,000 in 1 s | 10.1 s | 7.9 s |
| 2 cores | 6,000 in 2 s, timeout 1.5 s | 37.7 s | 18.6 s |
| 2 cores (K3) | 500/s for 20 s, timeout 1.5 s | 1.3 s | 2.3 s |

- **Causes.** Up to 4,096 connections reached the event loop before it detected the overload, and were served oldest first. Later, handshakes filled the loop, so that the requests of finished handshakes timed out and their connections were lost.
- **Wrong guess.** That serving the newest first would suffice. About 70% of those clients' requests then timed out. Only connections that stay open raise the throughput, so handshakes must leave the loop idle time.
- **Fix.** `AcceptLimiter` queues, adapts its window and paces. Pausing without an overload was rejected, because a node that merely lags by 100 ms would accept few connections.
- **Tests.** `ApiServerTlsTest.servesANewClientBeforeMostConnectionsWhoseClientsHaveLeft` blocks the event loop behind 1,000 closed connections and counts those that get a TLS engine before a new client: all without the fix, under 100 with it.
  `AcceptLimiterTest` was rewritten for the new rule. `closesNewConnectionsOnlyWhileTheEventLoopLags` now removes the limiter, because the event loop refuses only connections that were accepted before the listener had one.
- **Costs.** An overloaded node lets a connection wait up to 10 s where it closed it at once, so a client tries another node only after its own timeout. The oldest connections of a burst wait longest. K3's slowest write may be slower for that reason.
- **Still open.** With a sixth of a core, 97 of 134 requests timed out although few handshakes ran. The acceptor also cannot see that a client has left: `startsNoHandshakeForAConnectionWhoseClientHasLeft` is a `@KnownBug`.
