# A refilled store refused saved zones

- **Found by** an independent test (model-run). The roots were emptied only after Kafka had been set up again.
- **Cause.** Only a first record that is a barrier marked the store as unfilled, and a running root wrote a digest request first.
- **Fix.** A root treats any other first record as a loss, and restarts the log ([log-restart.md](log-restart.md)). Changing how that record is applied would have made nodes of two releases differ. The backfill also listed domains on a standby, which can lack saved ones; it now lists them on the primary.
- **Test.** `LostEdgeLogTest`. The reproducer waits for a log line that is gone, so a copy waited for the new one, with the same verdict. The listing on the primary has no test.
