package io.sablewire.core.keys;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;

/** The keys from {@code from} (inclusive) to {@code to} (exclusive). */
public record KeyRange(Bytes from, Bytes to) {
  /** Returns the name keys of {@code name} and its descendants. */
  public static KeyRange ofSubtree(NameKey name) {
    return new KeyRange(name.bytes(), name.bytes().concat(NameKey.UPPER_BOUND));
  }

  public boolean contains(Bytes key) {
    return from.compareTo(key) <= 0 && key.compareTo(to) < 0;
  }
}
