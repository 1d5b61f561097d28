package io.sablewire.api;

import io.sablewire.changelog.KafkaOffsetReader;
import io.sablewire.runtime.Backoff;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.store.StoreClient;
import io.sablewire.store.StoreUnavailableException;
import java.time.Duration;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Distinguishes a new deployment from one whose database has lost its data. */
record DeploymentHistory(KafkaOptions kafka, StoreClient store) {
  private static final Logger LOG = LoggerFactory.getLogger(DeploymentHistory.class);

  /**
   * Returns whether the change log or the edge store has ever received a change. The store is asked
   * first, because new topics make it start again, and last, because its roots may wait for Kafka.
   */
  boolean hasSavedChanges() throws InterruptedException {
    return hasBuiltDomains() || hasLoggedChanges() || hasBuiltDomains();
  }

  /** Waits for Kafka. End offsets outlast the log's retention. */
  private boolean hasLoggedChanges() throws InterruptedException {
    KafkaTopics.ensureTopics(kafka);
    Backoff backoff = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(2));
    try (KafkaOffsetReader offsets = new KafkaOffsetReader(kafka)) {
      while (true) {
        try {
          return offsets.readOffsets().end().stream().anyMatch(offset -> offset > 0);
        } catch (KafkaException e) {
          LOG.info("Waiting for the change log: {}", e.getMessage());
          backoff.sleep();
        }
      }
    }
  }

  /** Does not wait for a root, because a new deployment may start its edge nodes last. */
  private boolean hasBuiltDomains() {
    try {
      return !store.listStates(0, null, 1).isEmpty() || store.hasRestartedLog();
    } catch (StoreUnavailableException e) {
      LOG.info("No root says whether the edge store has data: {}", e.getMessage());
      return false;
    }
  }
}
