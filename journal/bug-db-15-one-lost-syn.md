# A short loss of packets replaced a working primary

- **Found by** an independent test (model-run) of [the shorter probe](bug-K20-database-recovery-times.md), which saw false reports. With one API node, 25 cuts of about 0.8 s between it and the primary gave 24 reports and two failovers.
- **Cause.** After a late reply, the probe opens a connection with a timeout of 1 s. TCP retransmits a SYN after 1 s, so that attempt consisted of a single packet. `f822414` had the same flaw, behind a longer wait for the reply.
- **Fix.** Each connection attempt lasts 200 ms longer than the driver's whole seconds. A loss must now last 1.4 s, against 1 s in `f822414`. The same 25 cuts gave no report and no failover.
- **Cost.** A primary that is cut off is reported 0.2 s later.
- **Test.** `SocketGroupTest` failed without the margin.
