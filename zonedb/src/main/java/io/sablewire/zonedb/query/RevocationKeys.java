package io.sablewire.zonedb.query;

import com.google.common.collect.Sets;
import java.util.Set;

/**
 * The keys of the table {@code revocations} and of its Kafka topic. Each new database adds a random
 * origin key, which is copied only together with all other keys, and never from a backup. A
 * deployment with several shards also records their count, so that Kafka has it if shard 0 is lost.
 */
public final class RevocationKeys {
  public static final String SHARD_COUNT_PREFIX = "/shards/";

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

  /** Returns the highest shard count in {@code keys}, or 1. */
  public static int findShardCount(Set<String> keys) {
    return keys.stream()
        .filter(key -> key.startsWith(SHARD_COUNT_PREFIX))
        .mapToInt(key -> Integer.parseInt(key.substring(SHARD_COUNT_PREFIX.length())))
        .max()
        .orElse(1);
  }

  /** Returns whether {@code liveKeys} has every revocation that followed {@code backupKeys}. */
  public static boolean hasCommonOrigin(Set<String> liveKeys, Set<String> backupKeys) {
    return Sets.intersection(liveKeys, backupKeys).stream().anyMatch(RevocationKeys::isOrigin);
  }
}
