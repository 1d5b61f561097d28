# An AXFR client that paused for 15 s was disconnected

Found by an independent test (model-run). The TCP server's idle timeout of 10 s closed the connection within the transfer's grace period of 30 s.

A transfer now suspends that timeout while it waits for the client, and 30 s longer, so that the SERVFAIL can be read.
Tests: `DnsServerTest.closesStalledStreamOnlyAfterTheIdleTimeoutResumes` and `ZoneTransferTest`. Cost: a stalled client keeps its transfer slot for the whole grace period.
