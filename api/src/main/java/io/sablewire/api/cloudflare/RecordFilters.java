package io.sablewire.api.cloudflare;

import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.rdata.RdataCodec;
import io.sablewire.core.rdata.RecordTypes;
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
  static final ImmutableMap<String, Comparator<DnsRecord>> ORDERS =
      ImmutableMap.of(
          "type", Comparator.comparing(record -> RecordTypes.formatType(record.type())),
          "name", Comparator.comparing(record -> DnsRecord.formatName(record.getOwner())),
          "content", Comparator.comparing(DnsRecord::getContent),
          "ttl", Comparator.comparingInt(DnsRecord::ttl),
          "proxied", (_, _) -> 0);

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
        .put("type", text -> matchValue(DnsRecord::type, RecordTypes.parseType(text)))
        .put("proxied", RecordFilters::matchProxied)
        .put("comment.present", _ -> hasNoComment.negate())
        .put("comment.absent", _ -> hasNoComment)
        .put("tag.present", hasTag)
        .put("tag.absent", text -> hasTag.apply(text).negate())
        .put("search", text -> matchText(RecordFilters::listAllTexts, String::contains, text))
        .buildKeepingLast();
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

  /** TXT content matches with or without quotes. */
  private static List<String> listContentForms(DnsRecord record) {
    return record.type() == Type.TXT
        ? List.of(
            RdataCodec.format(Type.TXT, record.rdata()), RecordContent.joinStrings(record.rdata()))
        : List.of(record.getContent());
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
