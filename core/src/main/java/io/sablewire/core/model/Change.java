package io.sablewire.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one write changed, without the values.
 *
 * @param names the old and new owner names of an {@code EDIT_RECORDS} change. An {@code IMPORT} has
 *     none, or the apex and every name that it may have changed.
 * @param types the record types that it added, replaced or deleted
 * @param settingNames the settings that an {@code UPDATE_SETTINGS} or {@code UPDATE_STATUS} change
 *     set. Those of an incoming IXFR, which is an edit, do not widen its scope.
 * @param status the zone's status after a {@code CREATE_ZONE} or {@code UPDATE_STATUS} change.
 *     Events and the rows of older programs lack it.
 * @param charge {@link Charge#NONE} unless the change is an event
 */
public record Change(
    DnsName domain,
    DomainVersion version,
    long previousToken,
    long zoneId,
    Kind kind,
    List<NameKey> names,
    List<Integer> types,
    List<String> settingNames,
    @Nullable ZoneStatus status,
    Charge charge) {
  public Change {
    names = List.copyOf(names);
    types = List.copyOf(types);
    settingNames = List.copyOf(settingNames);
  }

  public Change(
      DnsName domain,
      DomainVersion version,
      long previousToken,
      long zoneId,
      Kind kind,
      List<NameKey> names,
      List<Integer> types,
      List<String> settingNames) {
    this(domain, version, previousToken, zoneId, kind, names, types, settingNames, null);
  }

  public Change(
      DnsName domain,
      DomainVersion version,
      long previousToken,
      long zoneId,
      Kind kind,
      List<NameKey> names,
      List<Integer> types,
      List<String> settingNames,
      @Nullable ZoneStatus status) {
    this(
        domain,
        version,
        previousToken,
        zoneId,
        kind,
        names,
        types,
        settingNames,
        status,
        Charge.NONE);
  }

  public Change withCharge(Charge newCharge) {
    return new Change(
        domain,
        version,
        previousToken,
        zoneId,
        kind,
        names,
        types,
        settingNames,
        status,
        newCharge);
  }

  /** A restore commits such a change for each domain. A requested rebuild has a predecessor. */
  public boolean isRestore() {
    return kind == Kind.REBUILD && previousToken == 0;
  }

  /** Returns whether the change may alter records at other names than {@link #names}. */
  public boolean altersUnlistedNames() {
    return switch (kind) {
      case EDIT_RECORDS -> names.isEmpty() != types.isEmpty();
      case IMPORT -> names.isEmpty();
      case REBUILD -> isRestore();
      case UPDATE_SETTINGS, UPDATE_STATUS -> false;
      case CREATE_ZONE, DELETE_ZONE, UNKNOWN -> true;
    };
  }

  /** Returns whether the change may alter any key of its zone, and not only the domain key. */
  public boolean altersContent() {
    return kind != Kind.UPDATE_STATUS || !settingNames.isEmpty();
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
