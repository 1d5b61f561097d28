# Stack traces hid the error of a node that failed to start

Found by a run of `DataLossRecoveryTest` on a busy machine. Two readiness probes reached the API node while it stopped. Netty's warnings about them, 2 kB each, filled the
3,000 bytes of log that `deploy start` prints, and displaced "shard=0 is empty".

The command now reads more of the log and omits stack frames. Test: `NodeProcessTest.printsAFatalErrorThatStackTracesFollow`.
