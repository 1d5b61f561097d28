package io.sablewire.checker.history;

import java.util.List;

/**
 * An RRset in presentation format.
 *
 * @param name relative to the apex; empty for the apex
 * @param records empty in an edit that deletes the RRset
 */
public record RRset(String name, String type, int ttl, List<String> records) {
  /** Every edit that writes one of these names writes the same value to all of them. */
  public static final List<String> ATOMIC_NAMES = List.of("first", "m.second", "third");

  public static RRset createText(String name, String text) {
    return new RRset(name, "TXT", 300, List.of('"' + text + '"'));
  }

  public static RRset createDeletion(String name, String type) {
    return new RRset(name, type, 0, List.of());
  }

  public static String qualifyName(String name, String domain) {
    return name.isEmpty() ? domain : name + "." + domain;
  }
}
