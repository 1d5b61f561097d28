# A transfer with an unreachable node never ended

- **Found by** an independent test (model-run). `zones export` still ran 180 s after its node's packets were dropped.
- **Cause.** Uploads and downloads had neither a timeout nor keepalives.
- **Fix.** An idle timeout would fail a large import, which is silent for minutes while it is loaded. `NodeWatchdog` instead sends separate requests to the node, and ends the transfer after three without a reply.
- **Test.** `ApiClientTest.endsTransfersWithAFrozenNode`, which timed out without the fix.
- **Failed attempts.** That test hung twice more. `Future.any` ignores a failed reply while a write is pending, and closing Vert.x waits for writes that a frozen node never reads.
