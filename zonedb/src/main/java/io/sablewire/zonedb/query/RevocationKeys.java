package io.sablewire.zonedb.query;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * The keys of the table {@code revocations} and of its Kafka topic. Each new database adds a random
 * origin key, which is copied only together with all other keys, and never from a backup. A
 * deployment with several shards also records their count, so that Kafka has it if shard 0 is lost.
 */
public final class RevocationKeys {
  public static final String SHARD_COUNT_PREFIX = "/shards/";

  /**
   * Keys are never deleted, so each restore onto fewer shards starts a new generation of counts.
   */
  private record ShardCount(int count, int generation) {
    static ShardCount parseKey(String key) {
      List<String> parts = Splitter.on('/').splitToList(key.substring(SHARD_COUNT_PREFIX.length()));
      return new ShardCount(
          Integer.parseInt(parts.getFirst()),
          parts.size() > 1 ? Integer.parseInt(parts.getLast()) : 0);
    }

    String formatKey() {
      return SHARD_COUNT_PREFIX + count + (generation == 0 ? "" : "/" + generation);
    }
  }

  private RevocationKeys() {}

  public static String formatKey(String account, Credential.Kind kind, String id) {
    return account + "/" + kind.name() + "/" + id;
  }

  public static boolean isOrigin(String key) {
    return key.startsWith("/origin/");
  }

  public static Set<String> omitOrigins(Set<String> keys) {
    return Set.copyOf(Sets.filter(keys, key -> !isOrigin(key)));
  }

  /**
   * Returns the keys that name credentials, which are the only ones that suit another deployment.
   */
  public static Set<String> selectCredentials(Set<String> keys) {
    return Set.copyOf(Sets.filter(omitOrigins(keys), key -> !key.startsWith(SHARD_COUNT_PREFIX)));
  }

  /** Returns the latest shard count in {@code keys}, or 1. */
  public static int findShardCount(Set<String> keys) {
    return findLatestCount(keys).count();
  }

  /** Returns the key that raises the shard count of {@code keys} to at least {@code count}. */
  public static String formatRaisedShardCount(Set<String> keys, int count) {
    return new ShardCount(count, findLatestCount(keys).generation()).formatKey();
  }

  /** Returns the key that replaces the shard count of {@code keys} with {@code count}. */
  public static String formatLoweredShardCount(Set<String> keys, int count) {
    return new ShardCount(count, findLatestCount(keys).generation() + 1).formatKey();
  }

  private static ShardCount findLatestCount(Set<String> keys) {
    return keys.stream()
        .filter(key -> key.startsWith(SHARD_COUNT_PREFIX))
        .map(ShardCount::parseKey)
        .max(Comparator.comparingInt(ShardCount::generation).thenComparingInt(ShardCount::count))
        .orElse(new ShardCount(1, 0));
  }

  /** Returns whether {@code liveKeys} has every revocation that followed {@code backupKeys}. */
  public static boolean hasCommonOrigin(Set<String> liveKeys, Set<String> backupKeys) {
    return Sets.intersection(liveKeys, backupKeys).stream().anyMatch(RevocationKeys::isOrigin);
  }
}
