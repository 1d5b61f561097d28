package io.sablewire.launcher.node;

import java.lang.management.ManagementFactory;
import javax.management.JMException;
import javax.management.ObjectName;

/** JMX metrics of the broker in this process. Each is -1 while the broker starts or stops. */
final class BrokerMetrics {
  private static final String QUORUM_METRICS = "kafka.server:type=raft-metrics";

  private BrokerMetrics() {}

  static long readMetadataOffset() {
    return readMetric("kafka.server:type=broker-metadata-metrics", "last-applied-record-offset");
  }

  static long readLeaderCount() {
    return readMetric("kafka.server:type=ReplicaManager,name=LeaderCount", "Value");
  }

  static long readQuorumEpoch() {
    return readMetric(QUORUM_METRICS, "current-epoch");
  }

  static long readQuorumLeaderId() {
    return readMetric(QUORUM_METRICS, "current-leader");
  }

  static long readQuorumHighWatermark() {
    return readMetric(QUORUM_METRICS, "high-watermark");
  }

  static String readQuorumState() {
    return readAttribute(QUORUM_METRICS, "current-state").toString();
  }

  private static long readMetric(String name, String attribute) {
    return ((Number) readAttribute(name, attribute)).longValue();
  }

  private static Object readAttribute(String name, String attribute) {
    try {
      return ManagementFactory.getPlatformMBeanServer()
          .getAttribute(new ObjectName(name), attribute);
    } catch (JMException e) {
      return -1;
    }
  }
}
