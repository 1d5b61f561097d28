package io.sablewire.zonedb;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.OffsetDateTime;

/** A shard's time for deleting old rows. A forward step of its wall clock makes no row older. */
public final class ExpiryClock {
  private ExpiryClock() {}

  /**
   * Returns the time before which rows are certainly older than {@code retention}. It may write, so
   * it needs auto-commit mode.
   */
  public static OffsetDateTime readCutoff(Connection connection, Duration retention)
      throws SQLException {
    return Pipeline.queryRows(
            connection,
            "SELECT read_expiry_clock(?)",
            row -> row.getObject(1, OffsetDateTime.class),
            retention.toMillis())
        .getFirst()
        .minus(retention);
  }
}
