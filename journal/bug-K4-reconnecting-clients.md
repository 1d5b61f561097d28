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
- **Still open.** A starved node now makes progress, but little. Where its CPU time goes was not profiled.
