package io.sablewire.benchmarks.load;

import com.google.common.base.Ascii;
import io.sablewire.benchmarks.data.SeededZone;
import org.xbill.DNS.Type;

/** One value that changes write and queries read: a record's data or a zone's setting. */
public record Register(SeededZone zone, Field field, long nameIndex) {
  public static Register ofAddress(SeededZone zone, long nameIndex) {
    return new Register(zone, Field.ADDRESS, nameIndex);
  }

  /** {@code min_ttl} shows in the TTL of name index 0, which every zone has. */
  public static Register ofSetting(SeededZone zone, Field field) {
    return new Register(zone, field, 0);
  }

  public String getQueryName() {
    if (field.getQueryType() == Type.SOA) {
      return zone.name();
    }
    String ownerName = zone.getOwnerName(nameIndex);
    return field == Field.ADDRESS || field == Field.MIN_TTL
        ? ownerName
        : Ascii.toLowerCase(field.name()) + "-" + ownerName;
  }

  /** Returns whether the register has a value before its first write. */
  boolean isSeeded() {
    return field == Field.ADDRESS
        ? nameIndex < zone.recordCount()
        : field.getSetting() != null && !field.isTransient();
  }

  @Override
  public String toString() {
    return "name=%s field=%s".formatted(getQueryName(), field);
  }
}
