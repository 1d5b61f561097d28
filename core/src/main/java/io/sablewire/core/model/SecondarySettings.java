package io.sablewire.core.model;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;

/** Reads the hidden settings of a secondary zone. See journal/secondary-zones.md. */
public final class SecondarySettings {
  /** The member of a primary's {@code tsig} that neither clients nor the history get. */
  public static final String SECRET_MEMBER = "encrypted_secret";

  private SecondarySettings() {}

  /** Returns a copy of a value of {@link Setting#TRANSFER_PRIMARIES} without its secrets. */
  public static JsonNode removeSecrets(JsonNode primaries) {
    JsonNode copy = primaries.deepCopy();
    copy.findParents(SECRET_MEMBER).forEach(key -> ((ObjectNode) key).remove(SECRET_MEMBER));
    return copy;
  }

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
