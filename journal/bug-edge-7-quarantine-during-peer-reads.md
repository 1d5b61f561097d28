# A quarantined root exited when Kafka returned

- **Found by** an independent test (model-run). It had been reading its peers.
- **Cause.** It sought the record before position 0.
- **Fix.** An empty replica ends the peer reads.
- **Test.** `CutOffRootTest`.
