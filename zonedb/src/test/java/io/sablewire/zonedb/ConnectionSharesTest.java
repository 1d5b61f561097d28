package io.sablewire.zonedb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ConnectionSharesTest {
  private static final SessionProfile PROFILE =
      new SessionProfile("shared", 2, Duration.ofMinutes(1), Map.of());

  @Test
  void limitsOneAccountToHalfOfPool() throws Exception {
    try (ZoneDatabase database = TestPostgres.openDatabase(1)) {
      Shard shard = database.getShards().getFirst();
      Connection closedTwice = borrowConnection(shard, "heavy");
      closedTwice.close();
      closedTwice.close();

      try (Connection _ = borrowConnection(shard, "heavy")) {
        assertThatThrownBy(() -> borrowConnection(shard, "heavy"))
            .hasRootCauseInstanceOf(ConnectionShares.ExhaustedException.class);
        try (Connection other = borrowConnection(shard, "other")) {
          assertThat(other.isValid(0)).isTrue();
        }
      }
    }
  }

  private static Connection borrowConnection(Shard shard, String account) throws SQLException {
    return ConnectionShares.callAsAccount(account, () -> shard.getPrimaryConnection(PROFILE));
  }
}
