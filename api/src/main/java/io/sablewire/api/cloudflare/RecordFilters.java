package io.sablewire.api.cloudflare;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.core.rdata.RdataCodec;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import org.xbill.DNS.Type;

/** The query parameters that select and order records. Text is compared in any letter case. */
final class RecordFilters {
  /** A sorted list keeps many keys in memory. Longer ones are compared by this prefix. */
  private static final int MAX_SORT_KEY_LENGTH = 256;

  static final ImmutableMap<String, Function<DnsRecord, String>> SORT_KEYS =
      ImmutableMap.of(
          "type", record -> RecordTypes.formatType(record.getApiType()),
          "name", record -> DnsRecord.formatName(record.getOwner()),
          "content", record -> Ascii.truncate(record.getContent(), MAX_SORT_KEY_LENGTH, ""),
          "ttl", record -> formatSortable(record.ttl()),
          "created_on", record -> formatSortable(record.attributes().createdOn()),
          "modified_on", record -> formatSortable(record.attributes().modifiedOn()),
          "proxied", _ -> "");

  static final ImmutableMap<String, Comparator<DnsRecord>> ORDERS =
      ImmutableMap.copyOf(Maps.transformValues(SORT_KEYS, key -> Comparator.comparing(key)));

  private static final ImmutableMap<String, BiPredicate<String, String>> OPERATORS =
      ImmutableMap.of(
          "", String::equals,
          ".exact", String::equals,
          ".contains", String::contains,
          ".startswith", String::startsWith,
          ".endswith", String::endsWith);

  private static final ImmutableMap<String, Function<DnsRecord, List<String>>> FIELDS =
      ImmutableMap.of(
          "name", record -> List.of(DnsRecord.formatName(record.getOwner())),
          "content", RecordFilters::listContentForms,
          "comment", record -> List.of(Strings.nullToEmpty(record.attributes().comment())),
          "tag", record -> record.attributes().tags());

  private RecordFilters() {}

  static Map<String, Function<String, Predicate<DnsRecord>>> createParsers(DnsName domain) {
    ImmutableMap.Builder<String, Function<String, Predicate<DnsRecord>>> parsers =
        ImmutableMap.builder();
    FIELDS.forEach(
        (field, values) ->
            OPERATORS.forEach(
                (suffix, operator) ->
                    parsers.put(field + suffix, text -> matchText(values, operator, text))));
    for (String name : List.of("name", "name.exact")) {
      parsers.put(name, text -> matchValue(DnsRecord::name, RecordParser.parseName(domain, text)));
    }
    // The same bytes in another letter case are another TXT record, such as another ACME token.
    for (String name : List.of("content", "content.exact")) {
      parsers.put(
          name,
          text -> {
            Predicate<DnsRecord> anyCase =
                matchText(RecordFilters::listContentForms, String::equals, text);
            return record ->
                record.type() == Type.TXT
                    ? listContentForms(record).contains(text)
                    : anyCase.test(record);
          });
    }
    // A tag is NAME:VALUE, and an operator applies to the value.
    OPERATORS.forEach(
        (suffix, operator) ->
            parsers.put(
                "tag" + suffix,
                text ->
                    matchText(
                        record -> record.attributes().tags(),
                        (tag, filter) -> matchTag(tag, filter, operator),
                        text)));
    Function<String, Predicate<DnsRecord>> hasTag =
        text ->
            matchText(
                record -> record.attributes().tags(),
                (tag, name) -> matchTag(tag, name, String::equals),
                text);
    Predicate<DnsRecord> hasNoComment =
        record -> Strings.isNullOrEmpty(record.attributes().comment());
    return parsers
        .put("type", text -> matchValue(DnsRecord::getApiType, RecordTypes.parseType(text)))
        .put("proxied", RecordFilters::matchProxied)
        .put("comment.present", _ -> hasNoComment.negate())
        .put("comment.absent", _ -> hasNoComment)
        .put("tag.present", hasTag)
        .put("tag.absent", text -> hasTag.apply(text).negate())
        .put("search", text -> matchText(RecordFilters::listAllTexts, String::contains, text))
        .put("shadowed_by_name", text -> matchShadowed(parseSubdomain(domain, text)))
        .put("shadowing_name", text -> matchShadowing(parseSubdomain(domain, text)))
        .buildKeepingLast();
  }

  /** Returns whether the filter {@code name} reads a record's comment or tags. */
  static boolean readsAttributes(String name) {
    return name.startsWith("comment")
        || name.equals("search")
        || (name.startsWith("tag") && !name.equals("tag_match"));
  }

  private static String formatSortable(String time) {
    return formatSortable(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse(time)));
  }

  private static String formatSortable(long value) {
    return Strings.padStart(Long.toString(value), 19, '0');
  }

  private static NameKey parseSubdomain(DnsName domain, String text) {
    NameKey name = RecordParser.parseName(domain, text);
    if (name.isApex()) {
      throw new IllegalArgumentException("expected a name below the apex " + domain);
    }
    return name;
  }

  private static Predicate<DnsRecord> matchShadowed(NameKey delegation) {
    return record -> ShadowMetadata.isShadowed(record.name(), record.type(), delegation);
  }

  private static Predicate<DnsRecord> matchShadowing(NameKey name) {
    return record -> record.type() == Type.NS && name.isWithin(record.name());
  }

  private static Predicate<DnsRecord> matchProxied(String text) {
    if (!text.matches("(?i)true|false")) {
      throw new IllegalArgumentException("expected true or false");
    }
    return _ -> !Boolean.parseBoolean(text);
  }

  /** A filter without a colon matches every value of the tag. */
  private static boolean matchTag(String tag, String filter, BiPredicate<String, String> operator) {
    String[] actual = tag.split(":", 2);
    String[] expected = filter.split(":", 2);
    return actual[0].equals(expected[0])
        && (expected.length == 1
            || operator.test(actual.length == 1 ? "" : actual[1], expected[1]));
  }

  private static List<String> listAllTexts(DnsRecord record) {
    return FIELDS.values().stream().flatMap(values -> values.apply(record).stream()).toList();
  }

  /** TXT content matches with or without quotes, and as the one long string that was written. */
  private static List<String> listContentForms(DnsRecord record) {
    if (record.type() != Type.TXT) {
      return List.of(record.getContent());
    }
    String text = RecordContent.joinStrings(record.rdata());
    return List.of(RdataCodec.format(Type.TXT, record.rdata()), text, '"' + text + '"');
  }

  private static <V> Predicate<DnsRecord> matchValue(Function<DnsRecord, V> field, V expected) {
    return record -> field.apply(record).equals(expected);
  }

  private static Predicate<DnsRecord> matchText(
      Function<DnsRecord, List<String>> values, BiPredicate<String, String> operator, String text) {
    String expected = text.toLowerCase(Locale.ROOT);
    return record ->
        values.apply(record).stream()
            .anyMatch(value -> operator.test(value.toLowerCase(Locale.ROOT), expected));
  }
}
