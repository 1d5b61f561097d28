package io.sablewire.cli.commands;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Collects the query parameters or body members whose options were given. */
final class Fields {
  private final Map<String, String> values = new LinkedHashMap<>();

  /** Adds the field unless {@code value} is null. */
  Fields addField(String name, @Nullable String value) {
    if (value != null) {
      values.put(name, value);
    }
    return this;
  }

  Map<String, String> toMap() {
    return values;
  }
}
