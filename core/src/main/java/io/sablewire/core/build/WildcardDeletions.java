package io.sablewire.core.build;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import java.util.HashSet;
import java.util.Set;

/**
 * Postpones a sweep's deletion of a wildcard until the cursor has left the names that it matches.
 * They sort after it, and would not exist until the sweep reaches those that replace it.
 */
final class WildcardDeletions {

  private WildcardDeletions() {}

  /** Returns the wildcards below {@code cursor} that can match names at or above it. */
  static Set<NameKey> listPostponed(Bytes cursor) {
    Set<NameKey> wildcards = new HashSet<>();
    byte[] key = cursor.array();
    // A cursor is a name key, or one with a further zero byte. A zero byte ends each label.
    for (int length = 0; length < key.length; length++) {
      if (length == 0 || key[length - 1] == 0) {
        Bytes wildcard = cursor.slice(0, length).concat(NameKey.WILDCARD.bytes());
        if (wildcard.compareTo(cursor) < 0) {
          wildcards.add(new NameKey(wildcard));
        }
      }
    }
    return wildcards;
  }
}
