package io.sablewire.edge.replication;

import com.google.common.base.Stopwatch;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.store.ClusterMonitor;
import io.sablewire.store.proto.StoreRpc.Site;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a root's {@link DataAge} where the log ends, because an idle log and a lost one look alike.
 */
public record LogEndProber(KafkaOptions kafka, ClusterMonitor peers, NodeStatus status) {
  private static final Logger LOG = LoggerFactory.getLogger(LogEndProber.class);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);

  /** Runs until interrupted. */
  public void runProbes() throws InterruptedException {
    while (true) {
      try (KafkaConsumer<byte[], byte[]> consumer =
          new KafkaConsumer<>(kafka.createConsumerProperties(status.name + "-log-end"))) {
        consumer.assign(List.of(LogBounds.PARTITION));
        while (true) {
          try {
            probeKafka(consumer);
          } catch (RetriableException _) {
            copyFromPeers();
          }
          Thread.sleep(PROBE_INTERVAL);
        }
      } catch (InterruptException _) {
        throw new InterruptedException();
      } catch (KafkaException e) {
        LOG.debug("Cannot read the end of the edge log", e);
        Thread.sleep(PROBE_INTERVAL);
      }
    }
  }

  private void probeKafka(KafkaConsumer<byte[], byte[]> consumer) {
    long position = status.getPosition();
    Stopwatch stopwatch = Stopwatch.createStarted();
    Long end =
        consumer
            .endOffsets(List.of(LogBounds.PARTITION), LogBounds.READ_TIMEOUT)
            .get(LogBounds.PARTITION);
    // A lower end is that of a deposed leader, or of another log.
    if (end != null && end >= position) {
      status.getDataAge().recordLogEnd(end, stopwatch.elapsed());
    }
  }

  /**
   * A root without Kafka reads the other roots, and is as current as the position it has copied.
   */
  private void copyFromPeers() {
    for (Site site : peers.listSites()) {
      if (site.getParent().isEmpty()
          && !site.getName().equals(status.name)
          && ClusterMonitor.isAnswering(site)
          && site.getLogId() == status.store.getLogId()
          && site.getCurrentEpochMillis() != 0) {
        status
            .getDataAge()
            .recordLogEnd(
                site.getPosition(),
                Duration.ofMillis(System.currentTimeMillis() - site.getCurrentEpochMillis()));
      }
    }
  }
}
