package io.sablewire.launcher.node;

import io.sablewire.runtime.Timeouts;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Disconnects a broker's clients while it gets no metadata from the controllers. Such a broker
 * never learns that it was replaced. It answers fetches with no records and names itself as the
 * leader, so its consumers would stay for as long as the fault (journal/slow-brokers.md).
 */
final class QuorumMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(QuorumMonitor.class);

  /** An idle controller appends a record every 500 ms, and an election takes about a second. */
  private static final Duration TIMEOUT = Timeouts.scaleMillis(2000);

  private final int clientPort;
  private long reportedOffset = -1;

  QuorumMonitor(int clientPort) {
    this.clientPort = clientPort;
  }

  void startThread() {
    new ProgressWatch(QuorumMonitor::readMetadataOffset, TIMEOUT, this::disconnectClients)
        .startThread("quorum-monitor");
  }

  private void disconnectClients() {
    long offset = readMetadataOffset();
    if (offset >= 0 && AcceptedSockets.shutDownAll(clientPort) > 0 && offset != reportedOffset) {
      reportedOffset = offset;
      LOG.warn("Disconnecting clients until metadata after offset={} arrives", offset);
    }
  }

  /** Returns -1 while the broker starts or stops. */
  private static long readMetadataOffset() {
    try {
      ObjectName metrics = new ObjectName("kafka.server:type=broker-metadata-metrics");
      return ((Number)
              ManagementFactory.getPlatformMBeanServer()
                  .getAttribute(metrics, "last-applied-record-offset"))
          .longValue();
    } catch (JMException e) {
      return -1;
    }
  }
}
