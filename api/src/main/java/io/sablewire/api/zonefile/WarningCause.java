package io.sablewire.api.zonefile;

/** Why a line gets a warning. Each cause has its own limit, so a frequent one hides no other. */
enum WarningCause {
  OUT_OF_ZONE,
  MISSING_FINAL_DOT,
  PROVIDER_OWNER_SYNTAX,
  PROVIDER_ALIAS,
  UNQUOTED_SPACES,
  COMMENT_AFTER_TEXT,
  AUTOMATIC_TTL,
  DIFFERENT_TTLS,
  UNPORTABLE_DATA,
  UNPUBLISHED_KEY,
  EXPIRING_SIGNATURE,
  UNCHANGED_SERIAL,
  CLOUDFLARE_TAGS,
  /** A lossy cause in a record that is not stored, such as the SOA. */
  UNSTORED_RECORD,
  AT_SIGN,
  OCTAL_ESCAPE,
  UNQUOTED_SPF,
  TYPOGRAPHIC_CHARACTER,
  TEXT_IN_COMMENT,
  PROXIED,
  ROUTING_POLICY,
  SIGNED_ZONE;

  /** Returns whether the zone would answer differently from what the file's author meant. */
  boolean isLossy() {
    return switch (this) {
      case AT_SIGN,
          OCTAL_ESCAPE,
          UNQUOTED_SPF,
          TYPOGRAPHIC_CHARACTER,
          TEXT_IN_COMMENT,
          PROXIED,
          ROUTING_POLICY,
          SIGNED_ZONE ->
          true;
      case OUT_OF_ZONE,
          MISSING_FINAL_DOT,
          PROVIDER_OWNER_SYNTAX,
          PROVIDER_ALIAS,
          UNQUOTED_SPACES,
          COMMENT_AFTER_TEXT,
          AUTOMATIC_TTL,
          DIFFERENT_TTLS,
          UNPORTABLE_DATA,
          UNPUBLISHED_KEY,
          EXPIRING_SIGNATURE,
          UNCHANGED_SERIAL,
          CLOUDFLARE_TAGS,
          UNSTORED_RECORD ->
          false;
    };
  }
}
