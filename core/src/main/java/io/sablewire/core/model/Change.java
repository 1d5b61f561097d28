package io.sablewire.core.model;

import java.util.List;

/**
 * What one write changed, without the values.
 *
 * @param names the old and new owner names of an {@code EDIT_RECORDS} change
 * @param types the record types that it added, replaced or deleted
 * @param settingNames the settings that an {@code UPDATE_SETTINGS} or {@code UPDATE_STATUS} change
 *     set
 */
public record Change(
    DnsName domain,
    DomainVersion version,
    long previousToken,
    long zoneId,
    Kind kind,
    List<NameKey> names,
    List<Integer> types,
    List<String> settingNames) {
  public Change {
    names = List.copyOf(names);
    types = List.copyOf(types);
    settingNames = List.copyOf(settingNames);
  }

  /** The kind of write. */
  public enum Kind {
    CREATE_ZONE,
    EDIT_RECORDS,
    UPDATE_SETTINGS,
    UPDATE_STATUS,
    IMPORT,
    REBUILD,
    DELETE_ZONE,
    /** Written by a newer program. */
    UNKNOWN;

    public static Kind parse(String label) {
      return Labels.findConstant(Kind.class, label).orElse(UNKNOWN);
    }

    @Override
    public String toString() {
      return Labels.getLabel(this);
    }
  }
}
