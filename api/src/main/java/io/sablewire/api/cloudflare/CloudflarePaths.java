package io.sablewire.api.cloudflare;

import java.util.HexFormat;

/** The route prefixes of the Cloudflare v4 API, and the zone id in them. */
final class CloudflarePaths {
  static final String BASE_PATH = "/client/v4";
  static final String ZONE_PATH = BASE_PATH + "/zones/:zone_id";
  static final String RECORDS_PATH = ZONE_PATH + "/dns_records";
  static final String ZONE_ID_PREFIX = "0".repeat(16);

  private CloudflarePaths() {}

  static String formatZoneId(long zoneId) {
    return ZONE_ID_PREFIX + HexFormat.of().toHexDigits(zoneId);
  }
}
