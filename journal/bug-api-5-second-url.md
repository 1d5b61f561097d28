# The second URL was never tried after a silent node

- **Found by** an independent test (model-run). With the first node's packets dropped, every command failed after about 70 s beside a healthy second node.
- **Cause.** An attempt could take 60 s, but retries could start only in the first 5 s.
- **Fix.** Each node gets one attempt, and each request two, whatever the time. A TCP connection may take 10 s. A silent node is skipped for as long as its attempt took, because a command sends several requests. The reply's body has a timeout too: Vert.x cancels the idle timeout at the headers.
- **Test.** `ApiClientTest.triesTheNextNodeAfterAnAttemptThatOutlastsTheRetryTimeout`, which failed without the fix.
