package io.sablewire.launcher.node;

import io.sablewire.runtime.KafkaTimeouts;
import io.sablewire.runtime.Timeouts;
import java.time.Duration;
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
    new ProgressWatch(BrokerMetrics::readMetadataOffset, TIMEOUT, this::disconnectClients)
        .startThread("quorum-monitor");
  }

  private void disconnectClients() {
    long offset = BrokerMetrics.readMetadataOffset();
    if (offset >= 0
        && KafkaTimeouts.getFactor() == 1
        && ProcessSockets.shutDownAll(port -> port == clientPort) > 0
        && offset != reportedOffset) {
      reportedOffset = offset;
      LOG.warn("Disconnecting clients until metadata after offset={} arrives", offset);
    }
  }
}
