package io.sablewire.cli.commands;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Collects the query parameters or body members whose options were given. */
final class Fields<V> {
  private final Map<String, V> values = new LinkedHashMap<>();

  /** Adds the field unless {@code value} is null. */
  Fields<V> addField(String name, @Nullable V value) {
    if (value != null) {
      values.put(name, value);
    }
    return this;
  }

  Map<String, V> toMap() {
    return values;
  }
}
