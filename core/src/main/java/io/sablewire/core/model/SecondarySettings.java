package io.sablewire.core.model;

/** Reads the hidden settings of a secondary zone. See journal/secondary-zones.md. */
public final class SecondarySettings {
  private SecondarySettings() {}

  public static boolean isSecondary(ZoneSettings settings) {
    return settings.hasValue(Setting.TRANSFER_PRIMARIES);
  }

  /** Returns whether the records and {@code soa_serial} are those of one version of a primary. */
  public static boolean isTransferred(ZoneSettings settings) {
    return isSecondary(settings) && settings.hasValue(Setting.TRANSFER_LOADED);
  }

  public static boolean isExpired(ZoneSettings settings) {
    return settings.getValue(Setting.TRANSFER_EXPIRED, Setting.Input.QUERY).booleanValue();
  }
}
