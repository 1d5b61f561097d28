package io.sablewire.core.store;

import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;

/** One write to the edge keys. */
public sealed interface Mutation {
  /** Sets a key. */
  record Put(Bytes key, Bytes value) implements Mutation {}

  /** Removes a key. */
  record Delete(Bytes key) implements Mutation {}

  /** Removes every key in a range. */
  record DeleteRange(KeyRange range) implements Mutation {
    @Override
    public Bytes key() {
      return range.from();
    }
  }

  /** Returns the key, or the first key of a range. */
  Bytes key();

  default int getSizeBytes() {
    return switch (this) {
      case Put put -> put.key().length() + put.value().length();
      case Delete delete -> delete.key().length();
      case DeleteRange delete -> delete.range().from().length() + delete.range().to().length();
    };
  }
}
