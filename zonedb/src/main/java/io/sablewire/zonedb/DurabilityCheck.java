package io.sablewire.zonedb;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Finds the settings with which a failure can lose commits, and which no session can override. */
final class DurabilityCheck {
  /** SQLSTATE object_not_in_prerequisite_state. */
  static final String NOT_DURABLE_STATE = "55000";

  /** The rows of ALTER DATABASE and ALTER ROLE that a new session of this user would apply. */
  private static final String STORED_SETTINGS =
      """
      pg_db_role_setting, unnest(setconfig) AS entry
      WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
        AND setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))""";

  /** An SQL expression that changes when a session's sablewire.* values may have become stale. */
  static final String STORED_OPTIONS =
      "ARRAY(SELECT entry FROM %s AND entry ILIKE 'sablewire.%%' ORDER BY 1)::text"
          .formatted(STORED_SETTINGS);

  /**
   * An SQL expression. Its parameter tells whether the node knows of the shard's standbys. A value
   * that is no Boolean has the safe meaning.
   */
  static final String UNSAFE_SETTING =
      """
      CASE WHEN current_setting('fsync')::bool AND current_setting('full_page_writes')::bool
          AND (pg_is_in_recovery() OR current_setting('synchronous_standby_names') <> '') THEN NULL
        WHEN %s IN ('t', 'tr', 'tru', 'true', 'y', 'ye', 'yes', 'on', '1') THEN NULL
        WHEN NOT current_setting('fsync')::bool THEN 'fsync=off'
        WHEN NOT current_setting('full_page_writes')::bool THEN 'full_page_writes=off'
        WHEN ? OR %s NOT IN ('', 'f', 'fa', 'fal', 'fals', 'false', 'n', 'no', 'of', 'off', '0')
          THEN 'synchronous_standby_names is empty although the shard has, or had, standbys' END\
      """
          .formatted(formatOption("skip_durability_checks"), formatOption("requires_standby"));

  private DurabilityCheck() {}

  /**
   * Returns an SQL expression for the lower-case value of sablewire.{@code name}. The catalog comes
   * before the session, which reads it only when it connects. Only a superuser can store a custom
   * parameter, so the schema sablewire_{@code name}, which the owner can create, also means true.
   */
  private static String formatOption(String name) {
    return """
        lower(trim(coalesce(CASE WHEN to_regnamespace('sablewire_%1$s') IS NOT NULL THEN 'on' END,
          (SELECT split_part(entry, '=', 2) FROM %2$s AND entry ILIKE 'sablewire.%1$s=%%'
            ORDER BY setrole DESC, setdatabase DESC LIMIT 1),
          current_setting('sablewire.%1$s', true))))"""
        .formatted(name, STORED_SETTINGS);
  }

  /**
   * Adds a statement that fails if the commit before it may not be durable. An earlier one would
   * not do: a reload that empties synchronous_standby_names ends a commit's wait without a warning.
   */
  static Pipeline addCheck(Pipeline pipeline, boolean expectsStandby) {
    return pipeline.addQuery(
        "SELECT " + UNSAFE_SETTING, row -> refuseSetting(row.getString(1)), expectsStandby);
  }

  /** Throws a transient error unless the value of {@link #UNSAFE_SETTING} is null. */
  static void refuseSetting(@Nullable String unsafeSetting) throws SQLException {
    if (unsafeSetting != null) {
      throw new SQLException(
          unsafeSetting
              + ", so a failure could lose saved changes; the shard is not used until that is corrected",
          NOT_DURABLE_STATE);
    }
  }
}
