# K37: another zone file with a used key got 200

Known from the design, and shown by an independent test (model-run). The fingerprint was computed before the file was streamed. It now includes the file's CRC-32C.

A row without that checksum still matches, so that a retry across the upgrade gets its reply. During the upgrade, an old node answers 422 to the copy of an import that a new node saved.

Test: `ConfirmationTest.answersACopyOfAnImportAndRefusesAnotherFileWithItsKey`, which fails on f822414.

## Late requests with neither header

Found by reading each path from a client that gives up to a commit.

| Path | Before | Now | Test |
| --- | --- | --- | --- |
| The request arrives together with the disconnect; an import's client leaves during the load | Committed: only writes that were 100 ms old were checked | Every write is checked | `DelayedRequestTest.dropsALateRequestThatArrivesWithTheEndOfItsConnection` |
| The client leaves while the transaction waits for its lock | Committed | Checked again under the domain lock, so a write that passes precedes whatever the client sends next | `dropsWritesWhoseClientsLeaveDuringTheirTransaction` |
| A zone's creation | Never checked | Checked | The same |
| A forwarded write | The owner saw only the peer's connection | The peer reports the disconnect with its next message, or within 100 ms | `ForwardingTest.tellsTheOwnerThatAClientHasLeft` |
| `zones import FILE` | No key, no retry | One key, and retries on the next node | `ApiClientTest.repeatsImportWithTheSameIdempotencyKeyAndFile`, which fails with a single attempt |

Cost: a client that closes its sending side after the request, and so gets no reply, can no longer count on its write. An import whose client or proxy times out is dropped.

An independent review (model-run) showed that this was incomplete. After a pause of 2.5 s, a node committed 50 of 50 HTTP/2 requests whose clients had closed their connections:
Netty reads the end of a stream one loop iteration after the request, and the commit was faster. A write without a key now waits for four iterations (`SocketPolls`).
Refusing such writes after every pause was rejected, because a starved node would refuse live clients too. Test: `submitsNoRequestWhoseDisconnectIsAlreadyInTheSocketBuffer`. The cost was not measured.

The same review found that a paused owner committed up to 71 of 737 forwarded writes before it had read their cancellations. For 2 s after a pause of 1 s or more, a node now closes
its forwarding connections instead, and the senders repeat the writes of the clients that still wait. `RetryGuardTest` fails without the detection, and `ForwardingTest.savesAWriteItselfWhileTheOwnerIsNotReady` without the closing; only the review's script covers the line that joins them.
Shorter pauses are in [bug-writes-7](bug-writes-7-forwarded-write-undoes-later-write.md).

## What no server can fix

Take two runs. In one, a client sends A, gives up, sends B and gets its reply; a proxy then delivers A on an open connection. In the other, a client sends B and then A.
The nodes get the same bytes in the same order. The first run must end with B and the second with A, so every server is wrong in one of them. Only a value from the client, a key or a deadline,
tells them apart, and requiring one would refuse curl and every Cloudflare client. `DelayedRequestTest.keepsALaterWriteAfterALateRequestWithoutRetryHeaders` shows the first run as a `@KnownBug`.
