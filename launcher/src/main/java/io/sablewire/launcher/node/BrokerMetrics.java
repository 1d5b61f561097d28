package io.sablewire.launcher.node;

import java.lang.management.ManagementFactory;
import javax.management.JMException;
import javax.management.ObjectName;

/** JMX metrics of the broker in this process. Each is -1 while the broker starts or stops. */
final class BrokerMetrics {
  private BrokerMetrics() {}

  static long readMetadataOffset() {
    return readMetric("kafka.server:type=broker-metadata-metrics", "last-applied-record-offset");
  }

  static long readLeaderCount() {
    return readMetric("kafka.server:type=ReplicaManager,name=LeaderCount", "Value");
  }

  private static long readMetric(String name, String attribute) {
    try {
      return ((Number)
              ManagementFactory.getPlatformMBeanServer()
                  .getAttribute(new ObjectName(name), attribute))
          .longValue();
    } catch (JMException e) {
      return -1;
    }
  }
}
