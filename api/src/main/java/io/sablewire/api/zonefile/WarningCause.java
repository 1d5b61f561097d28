package io.sablewire.api.zonefile;

/** Why a line gets a warning. Each cause has its own limit, so a frequent one hides no other. */
enum WarningCause {
  OUT_OF_ZONE,
  MISSING_FINAL_DOT,
  AT_SIGN,
  OCTAL_ESCAPE,
  UNQUOTED_SPACES,
  TEXT_IN_COMMENT,
  AUTOMATIC_TTL,
  DIFFERENT_TTLS,
  UNPORTABLE_DATA,
  PROXIED,
  CLOUDFLARE_TAGS,
  ROUTING_POLICY;

  /** Returns whether the zone would answer differently from what the file's author meant. */
  boolean isLossy() {
    return this == PROXIED || this == ROUTING_POLICY;
  }
}
