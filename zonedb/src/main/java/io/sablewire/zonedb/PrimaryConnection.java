package io.sablewire.zonedb;

import java.sql.Connection;
import java.sql.SQLException;

/**
 * A connection to a primary. A primary can show a commit that no standby has, for example after its
 * session was terminated, and it can have a successor without knowing it.
 */
public interface PrimaryConnection extends Connection {
  /**
   * Returns once everything that this connection has read is known to survive a failover, and to
   * include every commit that was acknowledged before its snapshot.
   */
  void confirmReads() throws SQLException;

  /**
   * Confirms no further statement until {@link #commit} or {@link #rollback}. The open transaction
   * must have a fixed snapshot that is confirmed, or have no outside effect before its commit.
   */
  void suspendConfirmation() throws SQLException;
}
