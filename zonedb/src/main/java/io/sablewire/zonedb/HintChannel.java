package io.sablewire.zonedb;

import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.postgresql.PGConnection;
import org.postgresql.PGNotification;

/**
 * Best-effort messages from API nodes to builders, through LISTEN and NOTIFY on a shard's primary.
 *
 * <p>A hint is never sent inside a write: NOTIFY holds one lock until its commit ends, which would
 * serialize the waits for the synchronous standby.
 */
public final class HintChannel {
  /** NOTIFY accepts payloads shorter than 8,000 bytes, and the time takes up to 20. */
  public static final int MAX_EVENT_BYTES = 7979;

  private static final int POLL_TIMEOUT_MS = 200;
  // A paused listener must not hold the server's notification queue for long.
  private static final SessionProfile PROFILE =
      new SessionProfile("hint", 1, Duration.ofSeconds(5), Map.of("tcp_user_timeout", "5000"));

  /**
   * An encoded event. Its payload is {@code commitTime} in epoch microseconds, a space, the event.
   */
  public record Hint(Instant commitTime, String event) {
    String formatPayload() {
      return ChronoUnit.MICROS.between(Instant.EPOCH, commitTime) + " " + event;
    }

    /** Any database user can notify the channel, so {@code payload} may be malformed. */
    static Optional<Hint> parsePayload(String payload) {
      int index = payload.indexOf(' ');
      return Optional.ofNullable(Longs.tryParse(payload.substring(0, Math.max(0, index))))
          .map(
              micros ->
                  new Hint(
                      Instant.EPOCH.plus(micros, ChronoUnit.MICROS), payload.substring(index + 1)));
    }
  }

  private HintChannel() {}

  public static void sendHints(Shard shard, List<Hint> hints) throws SQLException {
    try (Connection connection = shard.getUnconfirmedConnection(PROFILE);
        PreparedStatement statement =
            connection.prepareStatement(
                "SELECT pg_notify('sablewire_hints', hint) FROM unnest(?::text[]) hint")) {
      statement.setObject(1, hints.stream().map(Hint::formatPayload).toArray(String[]::new));
      statement.execute();
    }
  }

  /**
   * Passes each group of hints to {@code listener}, until the connection fails or the thread is
   * interrupted.
   */
  public static void receiveHints(Shard shard, Consumer<List<Hint>> listener)
      throws SQLException, InterruptedException {
    try (Connection connection = shard.createPrimaryDataSource(PROFILE).getConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("LISTEN sablewire_hints");
      while (!Thread.interrupted()) {
        PGNotification[] notifications =
            connection.unwrap(PGConnection.class).getNotifications(POLL_TIMEOUT_MS);
        listener.accept(
            Arrays.stream(notifications)
                .flatMap(notification -> Hint.parsePayload(notification.getParameter()).stream())
                .toList());
      }
      throw new InterruptedException();
    }
  }
}
