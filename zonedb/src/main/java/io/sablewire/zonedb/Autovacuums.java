package io.sablewire.zonedb;

/** PostgreSQL cancels an autovacuum that blocks a lock, unless it runs to prevent wraparound. */
public final class Autovacuums {
  private Autovacuums() {}

  /**
   * Returns a statement that cancels the autovacuums of the tables that match {@code namePattern}.
   * They start again later. It spares a table that is halfway to wraparound, and does nothing for a
   * user who may not signal them.
   */
  public static String formatCancellation(String namePattern) {
    return """
        DO $$ BEGIN
          PERFORM pg_cancel_backend(pid)
          FROM pg_stat_progress_vacuum AS vacuum JOIN pg_stat_activity USING (pid)
          JOIN pg_class ON pg_class.oid = relid
          WHERE vacuum.datname = current_database() AND backend_type = 'autovacuum worker'
            AND relnamespace = current_schema()::regnamespace AND relname SIMILAR TO '%s'
            AND age(relfrozenxid) < 1e9;
        EXCEPTION WHEN insufficient_privilege THEN
        END $$"""
        .formatted(namePattern);
  }
}
