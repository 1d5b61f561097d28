# A forwarded write undid a later write after a short pause of its owner

- **Found by** a review (model-run), as a lead: the earlier fix covered only pauses of 1 s or more.
- **How it showed.** The owner was paused for 0.25 to 0.34 s. 400 clients sent a write without a key, 220 of which were forwarded, closed their connections,
  and saved another value with `keep_ttl`, which the sender executes itself. In 8 of 12 rounds the owner then undid 1 to 140 of those saved writes (load average about 100).
- **Cause.** Only the disconnect protects a write without a key, and the owner learns of it in a later message. No pause is needed in principle: the sender reports it up to 100 ms late.
- **Fix.** A write without a key is not forwarded. Its own node checks the disconnect under the domain's lock.
- **Not built.** Detecting shorter pauses leaves the 100 ms. Asking the sender under the lock would be exact, but holds each transaction's locks for a round trip to nodes that may be paused.
- **Test.** `ForwardingTest.keepsALaterWriteIfTheOwnerHasNotReadTheDisconnectOfAWriteWithoutAKey`, which failed without the fix. The class's other writes now have keys. The original case undid none in 12 rounds.
- **Cost.** Above 1,000 writes a second on a node, those without a key compete for row locks, as in the first row of [write-forwarding.md](write-forwarding.md). Not measured again.
  The client commands, the benchmarks and the checker send keys.
- **What remains.** A client that sends a key, gives up without a retry and writes again can still be overtaken in this way. Its retry would have been answered once, before its next write. [A later rule](overtaken-writes.md) closed this.

## A later attempt for writes with a key

Forwarding only writes that also have a `Sablewire-Deadline` was built, and reverted. The case without a deadline then passed, but the same case with one failed: it only moves the fault.
It would also end forwarding for the client commands, the benchmarks and the checker, which send no deadline.

The owner decides under the domain's lock, and only the sender knows of the disconnect. So an exact fix either forwards nothing or asks the sender under that lock, as rejected above.
Neither protects this client from a request that the network delays. It is safe only if it retries with its key, or waits for its deadline.
