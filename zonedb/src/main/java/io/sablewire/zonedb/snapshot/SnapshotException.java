package io.sablewire.zonedb.snapshot;

import io.sablewire.zonedb.SqlErrors;
import java.sql.SQLException;

/** A snapshot could not be opened or read. The snapshot is unusable afterward. */
public final class SnapshotException extends RuntimeException {
  private final boolean isTransient;

  public SnapshotException(SQLException cause) {
    super("Cannot read a database snapshot: " + cause.getMessage(), cause);
    isTransient = SqlErrors.isTransient(cause);
  }

  /** Returns whether the same read may succeed later or on another server. */
  public boolean isTransient() {
    return isTransient;
  }
}
