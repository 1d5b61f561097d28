package io.sablewire.zonedb;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.PGNotification;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Best-effort reports among API nodes of the requests that they have admitted, through LISTEN and
 * NOTIFY on shard 0. A payload has a line {@code ACCOUNT NANOSECONDS} for each account.
 */
public final class RequestCostChannel {
  private static final Logger LOG = LoggerFactory.getLogger(RequestCostChannel.class);
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(100);
  private static final Duration RECONNECT_DELAY = Duration.ofSeconds(1);

  /** Costs that accumulated during a longer pause would refuse requests that are within a limit. */
  private static final Duration MAX_ROUND_DURATION = Duration.ofSeconds(1);

  /** A line has at most 149 bytes, and a payload must be shorter than 8,000. */
  private static final int LINES_PER_PAYLOAD = 50;

  private static final SessionProfile PROFILE =
      new SessionProfile("rate", 1, Duration.ofSeconds(5), Map.of("tcp_user_timeout", "5000"));

  /** The rate limiter of one node. */
  public interface Participant {
    /** Returns the nanoseconds that each account has used on this node since the last call. */
    Map<String, Long> drainLocalCosts();

    void addRemoteCost(String account, long costNanos);
  }

  private final Shard shard;
  private final Participant participant;

  public RequestCostChannel(ZoneDatabase database, Participant participant) {
    shard = database.getShards().getFirst();
    this.participant = participant;
  }

  /** Sends and receives reports until the thread is interrupted. */
  public void runExchange() throws InterruptedException {
    while (true) {
      try (Connection connection = shard.createPrimaryDataSource(PROFILE).getConnection()) {
        new Pipeline().addCommand("LISTEN sablewire_request_costs").execute(connection);
        participant.drainLocalCosts();
        exchangeReports(connection);
      } catch (SQLException e) {
        LOG.warn("Cannot exchange request rates with other API nodes: {}", e.toString());
        Thread.sleep(RECONNECT_DELAY);
      }
    }
  }

  private void exchangeReports(Connection connection) throws SQLException, InterruptedException {
    PGConnection session = connection.unwrap(PGConnection.class);
    Stopwatch round = Stopwatch.createStarted();
    while (true) {
      Thread.sleep(REPORT_INTERVAL);
      PGNotification[] notifications = session.getNotifications();
      Map<String, Long> costs = participant.drainLocalCosts();
      boolean isTimely = round.elapsed().compareTo(MAX_ROUND_DURATION) <= 0;
      round.reset().start();
      if (isTimely) {
        for (PGNotification notification : notifications) {
          if (notification.getPID() != session.getBackendPID()) {
            notification.getParameter().lines().forEach(this::receiveLine);
          }
        }
        sendCosts(connection, costs);
      }
    }
  }

  /** Any database user can notify the channel, so {@code line} may be malformed. */
  private void receiveLine(String line) {
    int index = line.indexOf(' ');
    Long costNanos = Longs.tryParse(line.substring(index + 1));
    if (index > 0 && costNanos != null && costNanos > 0) {
      participant.addRemoteCost(line.substring(0, index), costNanos);
    }
  }

  private static void sendCosts(Connection connection, Map<String, Long> costs)
      throws SQLException {
    List<String> payloads = new ArrayList<>();
    for (List<Map.Entry<String, Long>> lines :
        Iterables.partition(costs.entrySet(), LINES_PER_PAYLOAD)) {
      payloads.add(
          lines.stream()
              .map(cost -> cost.getKey() + " " + cost.getValue())
              .collect(Collectors.joining("\n")));
    }
    if (!payloads.isEmpty()) {
      new Pipeline()
          .addCommand(
              "SELECT pg_notify('sablewire_request_costs', payload) FROM unnest(?::text[]) payload",
              Pipeline.toTexts(payloads, payload -> payload))
          .execute(connection);
    }
  }
}
