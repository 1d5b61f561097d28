# A transfer with an unreachable node never ended

- **Found by** an independent test (model-run). `zones export` still ran 180 s after its node's packets were dropped.
- **Cause.** Uploads and downloads had neither a timeout nor keepalives.
- **Fix.** An idle timeout would fail a large import, which is silent for minutes while it is loaded. `NodeWatchdog` instead sends separate requests to the node, and ends the transfer after three without a reply.
- **Test.** `ApiClientTest.endsTransfersWithAFrozenNode`, which timed out without the fix.
- **Failed attempts.** That test hung twice more. `Future.any` ignores a failed reply while a write is pending, and closing Vert.x waits for writes that a frozen node never reads.

## A command returned to the paused node

A review (model-run) saw an import take 87 s to get past a paused node, and print a stack trace.

- **How it showed.** With `--wait` and 300,000 records, the command took 154 s. The stack trace did not repeat in two runs, one of them with TLS.
- **Causes.** The watchdog's three pauses came on top of its 60 s. A failed upload did not mark its node, so the status requests alternated again and lost another 60 s.
- **Fix.** The pauses count toward the timeout, and a command starts each request at the node that answered last. The same case then took 92 s with TLS, the second upload and the build included, at a load average of 118.
- **Tests.** In `ApiClientTest`, `staysWithTheNodeThatCompletedAnImport` and, for the transport's TCP keepalives, `enablesTcpKeepalives`. Both failed without their fix.
- **Not changed.** A silent node still costs a command one timeout of 60 s.
