package io.sablewire.zonedb.usage;

/**
 * An account's zones and records, or a difference of them.
 *
 * @param uncountedZoneCount the zones whose share of {@code recordCount} is not exact yet
 */
public record Usage(long zoneCount, long recordCount, long uncountedZoneCount) {
  public static final Usage ZERO = new Usage(0, 0);

  public Usage(long zoneCount, long recordCount) {
    this(zoneCount, recordCount, 0);
  }

  public Usage add(Usage other) {
    return new Usage(
        zoneCount + other.zoneCount,
        recordCount + other.recordCount,
        uncountedZoneCount + other.uncountedZoneCount);
  }

  public Usage subtract(Usage other) {
    return add(new Usage(-other.zoneCount, -other.recordCount, -other.uncountedZoneCount));
  }
}
