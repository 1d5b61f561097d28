package io.sablewire.zonedb;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Finds the settings with which a failure can lose commits, and which no session can override. */
final class DurabilityCheck {
  /** SQLSTATE object_not_in_prerequisite_state. */
  static final String NOT_DURABLE_STATE = "55000";

  /** An SQL expression. Its parameter tells whether the node knows of the shard's standbys. */
  static final String UNSAFE_SETTING =
      """
      CASE WHEN current_setting('sablewire.skip_durability_checks', true) = 'on' THEN NULL
        WHEN NOT current_setting('fsync')::bool THEN 'fsync=off'
        WHEN NOT current_setting('full_page_writes')::bool THEN 'full_page_writes=off'
        WHEN (? OR current_setting('sablewire.requires_standby', true) = 'on')
          AND NOT pg_is_in_recovery() AND current_setting('synchronous_standby_names') = ''
          THEN 'synchronous_standby_names is empty although the shard has, or had, standbys' END\
      """;

  private DurabilityCheck() {}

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
