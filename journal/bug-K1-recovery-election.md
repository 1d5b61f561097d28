# A lagging broker won the election after a crash of all

- **Found by** an independent test (model-run). All brokers crashed, and one returned with an old disk. The most advanced one was paused and fenced after its comparison. The lagging one was elected, the edge log lost its tail, and the edge node applied nothing more while writes got 200.
- **Cause.** Kafka's unclean election has no condition: it takes the first live replica, however late the request arrives.
- **Fix.** The active controller's process now makes the comparison, and records the winner in `ElectionPermits`. `KafkaPatches` restricts unclean elections to that winner. A permit is void if the controller reconsiders the partition, which it does when any broker is unfenced or a leader changes, or if the quorum's epoch has changed. No timeout is involved. The replicas are no longer reordered.
- **Test.** `ElectionPermitsTest` runs Kafka's patched election. The reproducer holds: the partition had no leader while the winner was cut off, and the winner led afterwards.
- **Rejected.** Allowing only the first replica is a smaller patch, but a late request would meet the restored order, or a winner that has restarted
  with an old disk. Kafka's public interface cannot shrink the replicas of a partition that has no leader, and its request has no epoch.
- **Cost.** Two more hooks in the class that was already patched. The broker refuses to start if either does not fit the bundled version.
