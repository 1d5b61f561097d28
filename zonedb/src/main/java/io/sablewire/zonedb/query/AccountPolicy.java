package io.sablewire.zonedb.query;

import java.sql.ResultSet;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** What the operator allows an account. A null limit is none. */
public record AccountPolicy(
    boolean isSuspended,
    @Nullable Long maxZones,
    @Nullable Long maxRecords,
    @Nullable Long maxRequestsPerSecond) {
  public static final AccountPolicy UNLIMITED = new AccountPolicy(false, null, null, null);

  static AccountPolicy readRow(ResultSet row) throws SQLException {
    return new AccountPolicy(
        row.getBoolean("suspended"),
        row.getObject("max_zones", Long.class),
        row.getObject("max_records", Long.class),
        row.getObject("max_requests_per_second", Long.class));
  }

  public boolean hasQuota() {
    return maxZones != null || maxRecords != null;
  }

  /** Returns the three limits as a {@code bigint[]} parameter. */
  Object toLimitArray() {
    return new Long[] {maxZones, maxRecords, maxRequestsPerSecond};
  }
}
