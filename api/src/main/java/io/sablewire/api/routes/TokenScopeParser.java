package io.sablewire.api.routes;

import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Longs;
import io.sablewire.api.http.JsonInput;
import io.sablewire.zonedb.query.TokenScope;
import io.sablewire.zonedb.query.ZoneQueries;
import java.sql.SQLException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the limits of a new token. */
record TokenScopeParser(ZoneQueries zones) {
  private static final int MAX_ZONE_COUNT = 100;
  private static final Instant MAX_EXPIRY = Instant.parse("9999-01-01T00:00:00Z");

  TokenScope parseScope(JsonInput body, String account) throws SQLException {
    JsonInput expiry = body.findMember("expires_at");
    return new TokenScope(
        body.isMemberTrue("read_only"),
        parseZoneIds(body.findMember("zone_ids"), account),
        expiry == null ? null : expiry.parseText(TokenScopeParser::parseExpiry));
  }

  private ImmutableSet<Long> parseZoneIds(@Nullable JsonInput list, String account)
      throws SQLException {
    if (list == null) {
      return ImmutableSet.of();
    }
    List<JsonInput> elements = list.getElements();
    if (elements.isEmpty() || elements.size() > MAX_ZONE_COUNT) {
      throw list.createError(
          "expected 1 to %d zone ids; omit it to allow all zones".formatted(MAX_ZONE_COUNT));
    }
    ImmutableSet.Builder<Long> zoneIds = ImmutableSet.builder();
    for (JsonInput element : elements) {
      Long zoneId = Longs.tryParse(element.parseText(text -> text));
      if (zoneId == null
          || zoneId < 0
          || zones
              .findZone(zoneId)
              .filter(row -> !row.isDeleted() && row.account().equals(account))
              .isEmpty()) {
        throw element.createError("account '%s' has no zone with this id".formatted(account));
      }
      zoneIds.add(zoneId);
    }
    return zoneIds.build();
  }

  private static Instant parseExpiry(String text) {
    try {
      Instant expiry = OffsetDateTime.parse(text).toInstant().truncatedTo(ChronoUnit.MILLIS);
      if (!expiry.isAfter(Instant.now()) || expiry.isAfter(MAX_EXPIRY)) {
        throw new IllegalArgumentException("expected a time in the future, before the year 9999");
      }
      return expiry;
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "expected an RFC 3339 time such as 2030-01-31T12:00:00Z", e);
    }
  }
}
