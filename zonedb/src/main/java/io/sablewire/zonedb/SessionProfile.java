package io.sablewire.zonedb;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Selects a connection pool. Each profile has its own pool on each server, so that bulk work cannot
 * take the connections of the critical path.
 *
 * @param readTimeout the longest wait for a reply; zero for no limit. It closes the socket and
 *     never sends a cancel request, which would turn a COMMIT into a local-only one.
 * @param settings PostgreSQL settings of each session; the values contain no spaces
 */
public record SessionProfile(
    String name, int maxConnections, Duration readTimeout, Map<String, String> settings) {
  public static final String SESSION_NAME_PREFIX = "sablewire-";
  public static final SessionProfile DEFAULT =
      new SessionProfile("default", 16, Duration.ofMinutes(5), Map.of());

  /**
   * Creates a profile for prepared statements that reach every row through an index. They are
   * planned once, and a plan that was made for an empty table stays right when the table grows.
   */
  public static SessionProfile createIndexed(
      String name, int maxConnections, Duration readTimeout, Map<String, String> settings) {
    Map<String, String> merged = new TreeMap<>(settings);
    merged.put("plan_cache_mode", "force_generic_plan");
    for (String node : new String[] {"seqscan", "bitmapscan", "hashjoin", "mergejoin"}) {
      merged.put("enable_" + node, "off");
    }
    return new SessionProfile(name, maxConnections, readTimeout, Map.copyOf(merged));
  }

  /** Returns the sessions' {@code application_name}. */
  public String formatSessionName() {
    return SESSION_NAME_PREFIX + name;
  }

  boolean isRepeatableRead() {
    return settings.getOrDefault("default_transaction_isolation", "").startsWith("repeatable");
  }

  String formatOptions() {
    return settings.entrySet().stream()
        .map(setting -> " -c " + setting.getKey() + "=" + setting.getValue())
        .collect(Collectors.joining("", "-c jit=off", ""));
  }
}
