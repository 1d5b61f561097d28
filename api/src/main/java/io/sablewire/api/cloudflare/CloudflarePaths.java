package io.sablewire.api.cloudflare;

/** The route prefixes of the Cloudflare v4 API. */
final class CloudflarePaths {
  static final String BASE_PATH = "/client/v4";
  static final String ZONE_PATH = BASE_PATH + "/zones/:zone_id";
  static final String RECORDS_PATH = ZONE_PATH + "/dns_records";

  private CloudflarePaths() {}
}
