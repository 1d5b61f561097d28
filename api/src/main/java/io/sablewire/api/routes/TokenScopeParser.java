package io.sablewire.api.routes;

import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Longs;
import io.sablewire.api.http.JsonInput;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.zonedb.query.TokenScope;
import io.sablewire.zonedb.query.ZoneQueries;
import java.sql.SQLException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Parses the limits of a new token or TSIG key. */
record TokenScopeParser(ZoneQueries zones) {
  private static final int MAX_LIST_SIZE = 100;
  private static final Instant MAX_EXPIRY = Instant.parse("9999-01-01T00:00:00Z");

  TokenScope parseScope(JsonInput body, String account) throws SQLException {
    JsonInput expiry = body.findMember("expires_at");
    JsonInput names = body.findMember("names");
    JsonInput types = body.findMember("types");
    boolean isTransferOnly = body.isMemberTrue("transfer_only");
    if (isTransferOnly && (names != null || types != null)) {
      throw body.createError(
          "\"transfer_only\" excludes \"names\" and \"types\", which limit writes");
    }
    return new TokenScope(
        body.isMemberTrue("read_only"),
        parseZoneIds(body.findMember("zone_ids"), account),
        expiry == null ? null : expiry.parseText(TokenScopeParser::parseExpiry),
        parseList(names, "names", TokenScopeParser::parseNamePattern),
        parseList(types, "types", RecordTypes::parseType),
        isTransferOnly);
  }

  private static List<JsonInput> getElements(@Nullable JsonInput list, String pluralNoun) {
    if (list == null) {
      return List.of();
    }
    List<JsonInput> elements = list.getElements();
    if (elements.isEmpty() || elements.size() > MAX_LIST_SIZE) {
      throw list.createError(
          "expected 1 to %d %s; omit it to allow all".formatted(MAX_LIST_SIZE, pluralNoun));
    }
    return elements;
  }

  private static <T> ImmutableSet<T> parseList(
      @Nullable JsonInput list, String pluralNoun, Function<String, T> parser) {
    return getElements(list, pluralNoun).stream()
        .map(element -> element.parseText(parser))
        .collect(ImmutableSet.toImmutableSet());
  }

  private static DnsName parseNamePattern(String text) {
    if (text.lastIndexOf('*') > (text.startsWith("*.") ? 0 : -1)) {
      throw new IllegalArgumentException(
          "expected an exact name, or \"*.\" and a suffix without \"*\"");
    }
    return DnsName.parse(text);
  }

  private ImmutableSet<Long> parseZoneIds(@Nullable JsonInput list, String account)
      throws SQLException {
    ImmutableSet.Builder<Long> zoneIds = ImmutableSet.builder();
    for (JsonInput element : getElements(list, "zone ids")) {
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
