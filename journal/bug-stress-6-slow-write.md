# stress-6: a slow write never committed, and stalled other accounts

Found by an independent test (model-run). An update of 500 names with large RRsets outlasted the idle timeout of 1.5 s, and was retried in the shared pool for 15 s.
Requests were classified only by their own size.

- `NameDraft` decodes only the RRsets that an update touches.
- A write whose names hold over 1 MiB, or that took 250 ms, runs alone with an idle timeout of 10 s. So does a large write's retry.
- Many moderately slow writes had the same effect, so a transaction leaves the rest to later ones after 200 ms for a zone or 600 ms in all.
- The large pool has three threads, of which one account gets two.
- Unpacking stops at the read limit, instead of moving every named record first. This was a lead.

Test: `SlowWriteTest`, whose three cases fail on f822414.

Cost: a node that freezes within a slow write holds that domain for 10 s. A write that is slow for another reason than its data still costs its batch one attempt.
