# Leads in imports, exports and connections

Independent tests (model-run) listed these from reading the code.

| Lead | Cause | Fix | Test |
| --- | --- | --- | --- |
| A giant import gets 409 after one concurrent edit | The 13 s of retries and the write's 15 s included the second comparison, whose result was then never tried | Each comparison restarts the write's timeout, and at least two are tried | `ConcurrentImportTest.savesAnImportWhoseSecondComparisonOutlastsTheWriteTimeout` |
| Imports that wait for a product's lock delay other accounts | Each kept one of the node's 4 to 16 slots for up to 15 s | It gives up the slot after 500 ms, and takes one again only to compare | `givesUpItsSlotWhileAProductHoldsTheZone` |
| An export fails with its standby | No fallback, unlike in an import's comparison | It continues on the primary. It starts again if the failed snapshot had copied changed names | `LargeZoneTest.copyContinuesAfterTheFailureOfALaterSnapshot` |
| Idle connections exhaust the heap | Nothing bounded their number, and no quota sees a request before its last header | At most 128 headers, and a third of the heap for idle connections at 48 KiB each (an estimate) | `ClientMemoryTest.closesTheLongestIdleConnectionButNoBusyOne`, `limitsTheHeaderCountOfEachRequest` |
| An account token gets 503 from a node that has just become ready | `/ready` did not wait for the revocations (reasoned) | It does | `RevocationRestoreTest` no longer retries its first request |

Only the idle connections were shown on a real node: 4,419 unauthenticated TLS connections, each with 700 short headers and no end, ended one with a heap of 512 MiB.

**Costs.** `HeaderCountDecoder` and `ClientMemory.abortConnection` use internal classes of Vert.x, which has no option for either. So does `SocketPolls`. In 5.2.3, the public `HttpConnection`
has no channel, event loop or abort, and its `close` waits for unsent bytes. A public timer takes at least 1 ms, so four of them would add 4 ms to each write without a key.
The three therefore stay.

**Not changed.** `explain` shows an activation that the write would refuse as a takeover: its body has no `allow_takeover`, so a refusal would make that change impossible to explain. It was [fixed later](bug-ops-3-explain-omits-takeover.md).
