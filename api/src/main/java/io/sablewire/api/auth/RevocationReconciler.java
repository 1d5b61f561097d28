package io.sablewire.api.auth;

import com.google.common.collect.Sets;
import io.sablewire.zonedb.query.AccountStore;
import io.sablewire.zonedb.query.RevocationKeys;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies revocations between Kafka and shard 0, so that they outlast the loss of either. */
public record RevocationReconciler(RevocationLog log, AccountStore accounts) {
  private static final Logger LOG = LoggerFactory.getLogger(RevocationReconciler.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  /** The other checks compare only the number of keys. */
  private static final int CHECKS_PER_FULL_COMPARISON = 150;

  /** Runs until the thread is interrupted. */
  public void runChecks() throws InterruptedException {
    Set<String> loggedKeys = log.awaitKeys();
    long checkCount = 0;
    while (true) {
      try {
        if (checkCount % CHECKS_PER_FULL_COMPARISON == 0
            || accounts.countRevocations() != loggedKeys.size()) {
          copyMissingKeys(Set.copyOf(loggedKeys));
        }
        checkCount++;
      } catch (InterruptException _) {
        throw new InterruptedException();
      } catch (SQLException | ExecutionException | KafkaException e) {
        LOG.warn("Cannot copy revocations between Kafka and shard=0; retrying: {}", e.toString());
      }
      Thread.sleep(CHECK_INTERVAL);
    }
  }

  private void copyMissingKeys(Set<String> loggedKeys)
      throws SQLException, ExecutionException, InterruptedException {
    Set<String> storedKeys = accounts.readRevocations();
    if (!storedKeys.containsAll(loggedKeys)) {
      accounts.addRevocations(loggedKeys);
    }
    Set<String> missingKeys = Sets.difference(storedKeys, loggedKeys);
    if (!missingKeys.isEmpty()) {
      // An origin key states that the topic is complete, so it is appended last.
      log.appendKeys(RevocationKeys.omitOrigins(missingKeys));
      log.appendKeys(Sets.filter(missingKeys, RevocationKeys::isOrigin));
    }
  }
}
