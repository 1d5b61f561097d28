package io.sablewire.benchmarks.load;

import io.sablewire.benchmarks.data.SeededZone;
import org.xbill.DNS.Type;

/** One value that changes write and queries read: a record's address or a zone's setting. */
public record Register(SeededZone zone, Field field, long nameIndex) {
  public static Register ofAddress(SeededZone zone, long nameIndex) {
    return new Register(zone, Field.ADDRESS, nameIndex);
  }

  /** {@code min_ttl} shows in the TTL of name index 0, which every zone has. */
  public static Register ofSetting(SeededZone zone, Field field) {
    return new Register(zone, field, 0);
  }

  public String getQueryName() {
    return field.getQueryType() == Type.SOA ? zone.name() : zone.getOwnerName(nameIndex);
  }

  @Override
  public String toString() {
    return "name=%s field=%s".formatted(getQueryName(), field);
  }
}
