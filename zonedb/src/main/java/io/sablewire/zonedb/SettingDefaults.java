package io.sablewire.zonedb;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the deployment's default settings on every shard, for {@code update_zone_settings}. */
public record SettingDefaults(ZoneDatabase database, String defaultsJson) {
  private static final Logger LOG = LoggerFactory.getLogger(SettingDefaults.class);
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(10);
  private static final String UPDATE_DEFAULTS =
      """
      UPDATE setting_formats SET default_value = defaults -> name
      FROM (SELECT ?::jsonb) AS deployment(defaults)
      WHERE default_value IS DISTINCT FROM defaults -> name
      """;

  /** Skips a shard that is unavailable. */
  public void storeDefaults() {
    for (Shard shard : database.getShards()) {
      try (Connection connection = shard.getPrimaryConnection()) {
        new Pipeline().addCommand(UPDATE_DEFAULTS, defaultsJson).execute(connection);
      } catch (SQLException e) {
        LOG.warn(
            "Cannot store the default settings on shard={}: {}", shard.getIndex(), e.toString());
      }
    }
  }

  /** Runs until interrupted, because a shard can be added or recreated at any time. */
  public void refreshDefaults() throws InterruptedException {
    while (true) {
      Thread.sleep(REFRESH_INTERVAL);
      storeDefaults();
    }
  }
}
