package io.sablewire.zonedb.query;

import com.google.common.collect.Sets;
import java.util.Set;

/**
 * The keys of the table {@code revocations} and of its Kafka topic. Each new database adds a random
 * origin key, which is copied only together with all other keys, and never from a backup.
 */
public final class RevocationKeys {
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

  /** Returns whether {@code liveKeys} has every revocation that followed {@code backupKeys}. */
  public static boolean hasCommonOrigin(Set<String> liveKeys, Set<String> backupKeys) {
    return Sets.intersection(liveKeys, backupKeys).stream().anyMatch(RevocationKeys::isOrigin);
  }
}
