package io.sablewire.checker.faults;

import static io.sablewire.checker.client.Retries.RECOVERY_TIMEOUT;

import io.sablewire.checker.client.Clients;
import io.sablewire.checker.client.LogClient;
import io.sablewire.checker.client.Retries;
import io.sablewire.checker.history.History;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.random.RandomGenerator;

/** The faults that are injected through PostgreSQL and Kafka. */
record DataFaults(Clients clients) {
  /** Lets a standby receive commits without replaying them. */
  void pauseReplay(RandomGenerator random, Duration duration)
      throws SQLException, InterruptedException {
    int shard = random.nextInt(clients.database().urls().size());
    try (Connection standby = clients.database().openConnection(shard, "secondary");
        Statement statement = standby.createStatement()) {
      statement.execute("SELECT pg_wal_replay_pause()");
      try {
        Thread.sleep(duration);
      } finally {
        statement.execute("SELECT pg_wal_replay_resume()");
      }
    }
  }

  void publishUnreadableEvents(RandomGenerator random)
      throws IOException, ExecutionException, InterruptedException {
    List<String> events =
        List.of("", "not JSON", "[]", "{\"format\": 1}", "[".repeat(5000), "x".repeat(300_000));
    long expectedCount = clients.log().countRecords(LogClient.DEAD_LETTER_TOPIC) + events.size();
    for (String event : events) {
      clients.log().publishEvent("key" + random.nextInt(), event).get();
    }
    Retries.waitUntil(
        "deadLetterCount=" + expectedCount,
        RECOVERY_TIMEOUT,
        () -> clients.log().countRecords(LogClient.DEAD_LETTER_TOPIC) >= expectedCount);
  }

  /** Corrupts a row of a new zone, which must be flagged until the row is repaired. */
  void failBuilds(Duration duration) throws IOException, InterruptedException {
    String domain = "failing." + History.readClock() + ".checker.test.";
    long zoneId = Retries.callUntilSuccess(() -> clients.api().ensureZone(domain, "checker-0"));
    waitForStatus(zoneId, 1, "in_sync");
    // Type 65536 and the RDATA's length prefix are both invalid.
    updateZoneRows(
        zoneId,
        """
        INSERT INTO rrsets (generation, type, ttl, name_key, rdata)
        SELECT generation, 65536, 1, '\\x6100', '\\xffff' FROM zones WHERE id = ?
        ON CONFLICT DO NOTHING RETURNING type
        """);
    Retries.callUntilSuccess(
        () -> clients.database().updateSettings(zoneId, "{\"setting_of_a_later_release\": 1}"));
    waitForStatus(zoneId, 2, "failed");
    Thread.sleep(duration);
    updateZoneRows(
        zoneId,
        "DELETE FROM rrsets USING zones WHERE id = ? AND rrsets.generation = zones.generation"
            + " RETURNING type");
    waitForStatus(zoneId, 2, "in_sync");
  }

  /** Repeats the idempotent {@code sql} until it has run on the zone's shard, which may change. */
  private void updateZoneRows(long zoneId, String sql) throws IOException, InterruptedException {
    Retries.waitUntil(
        "a stable shard for zoneId=" + zoneId,
        RECOVERY_TIMEOUT,
        () -> {
          int shard = clients.database().findShard(zoneId);
          clients.database().queryPrimary(shard, sql, zoneId);
          return clients.database().findShard(zoneId) == shard;
        });
  }

  private void waitForStatus(long zoneId, long version, String expected)
      throws IOException, InterruptedException {
    Retries.waitUntil(
        "status=%s for zoneId=%d, version=%d".formatted(expected, zoneId, version),
        RECOVERY_TIMEOUT,
        () ->
            clients
                .api()
                .fetchChangeStatus(zoneId, version)
                .path("status")
                .asText()
                .equals(expected));
  }
}
