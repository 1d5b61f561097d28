# Stalled readers used up the reply quota

- **Found by** an independent test (model-run). With `--small`, about 11 stalled 5 MB downloads of three accounts made a large list of a fourth get 429.
- **Cause.** Two shares filled the quota that the fix of stress-1 added, and an unread reply stayed until its connection was idle for 15 minutes. The quotas of bodies, open requests and blocking tasks had the same shares.
- **Fix.** In every `SharedQuota`, an account gets half of what the others leave. Enough accounts can still fill one, so an account without a large reply also displaces those that are 5 s old.
  Vert.x's `close` waits for unsent bytes, so a dropped reply closes the Netty channel, as does the limit of unauthenticated requests.
- **Rejected, not built.** A plain timeout: a short one cuts slow links on an idle node, and a long one does not help.
- **Tests.** `ClientMemoryTest.dropsAStalledReplyForAnAccountWithoutOne` and `leavesAPartOfAQuotaAfterSeveralAccountsHaveTakenTheirShare`.
- **Cost.** Two busy accounts get a third of a quota each, not half. While the quota is full, a slow client can lose its connection. Resetting only the HTTP/2 stream was tried, and freed nothing.
