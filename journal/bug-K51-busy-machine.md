# Four unit tests failed on a busy machine

- **Found by** CI. At a load average of 175, two tests of `StoreClientTest` and two of `RemoteLogWriterTest` failed.
- **Cause.** They assume that every scripted root stays healthy, but the client rightly leaves a root that is silent for 300 ms of real time, and counts it as unreachable after 5 s without a first report. With the test JVMs on one core beside ten busy loops, `StoreClientTest` failed in its set-up with an unreachable root. That `RemoteLogWriterTest` failed for this reason is inferred from its code.
- **Fix.** `ClusterMonitor` takes a `Ticker`. The tests' one stands still, and in the tests of silence and lag it advances only with reports. No assertion or limit changed.
- **Test.** Both classes pass under the same starvation.
- **Failed attempt.** Stopping the test JVMs for 400 ms at a time reproduced nothing: all roots then look equally silent.
