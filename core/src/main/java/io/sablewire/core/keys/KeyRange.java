package io.sablewire.core.keys;

import io.sablewire.core.model.Bytes;

/** The keys from {@code from} (inclusive) to {@code to} (exclusive). */
public record KeyRange(Bytes from, Bytes to) {
  public boolean contains(Bytes key) {
    return from.compareTo(key) <= 0 && key.compareTo(to) < 0;
  }
}
