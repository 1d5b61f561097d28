# Unread replies ended an API node

Found by an independent test (model-run). One account requested a page of 5.3 MB 20 times a second on one HTTP/2 connection and read 100 kB/s. A node with a 2 GiB heap ended after about 350 requests.

**Cause.** A read left its quota when its handler returned. The reply then waited on the heap for the flow-control window, and nothing counted it.

**Fix.** Each request has a `MemoryLease`, which lasts until its stream is closed, its handler has returned and the write of its reply has completed. `ClientMemory` has the quotas.
A reply above 16 KiB is measured by a first serialization, reserved, and only then allocated. Beyond the account's share a read gets 429.

- A reply that is larger than the share counts as the whole share. Refusing it would make it impossible, and counting all of it would starve the other accounts.
- A 4xx means that nothing changed, so a write's reply falls back to the quota of open requests, and then to 503.
- `RoutingContext.addEndHandler` cannot end a reservation: Vert.x calls it when the reply is queued, not when it is sent.

**Test.** `ClientMemoryTest.countsReplyUntilItIsReadOrDropped` and `neverAnswersExecutedWriteWith429`. The original case now survives all 700 requests.

**Costs.** A large reply is serialized twice, and every request takes two node-wide locks a few times. Neither was measured.
An unread reply has no timeout besides the connection's, so it holds its own account's share until then.
