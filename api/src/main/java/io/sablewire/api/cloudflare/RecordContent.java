package io.sablewire.api.cloudflare;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Shorts;
import io.sablewire.api.http.JsonInput;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.core.rdata.CharacterStrings;
import io.sablewire.core.rdata.EntryTokenizer;
import io.sablewire.core.rdata.RdataCodec;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * Converts between RDATA and a Cloudflare record's {@code content}, {@code priority} and {@code
 * data}.
 */
final class RecordContent {

  private static final Pattern ESCAPE = Pattern.compile("\\\\(?:(\\d{3})|(.))");

  /** The members of {@code data} in presentation order. {@code "} marks a character string. */
  private static final ImmutableMap<Integer, String> DATA_FIELDS =
      ImmutableMap.<Integer, String>builder()
          .put(Type.CAA, "flags tag value\"")
          .put(Type.CERT, "type key_tag algorithm certificate")
          .put(Type.DNSKEY, "flags protocol algorithm public_key")
          .put(Type.DS, "key_tag algorithm digest_type digest")
          .put(Type.HTTPS, "priority target value")
          .put(
              Type.LOC,
              "lat_degrees lat_minutes lat_seconds lat_direction long_degrees long_minutes"
                  + " long_seconds long_direction altitude size precision_horz precision_vert")
          .put(Type.NAPTR, "order preference flags\" service\" regex\" replacement")
          .put(Type.SMIMEA, "usage selector matching_type certificate")
          .put(Type.SRV, "priority weight port target")
          .put(Type.SSHFP, "algorithm type fingerprint")
          .put(Type.SVCB, "priority target value")
          .put(Type.TLSA, "usage selector matching_type certificate")
          .put(Type.URI, "priority weight target\"")
          .buildOrThrow();

  private static final ImmutableSet<String> TEXT_FIELDS =
      ImmutableSet.of(
          "tag",
          "certificate",
          "public_key",
          "digest",
          "target",
          "value",
          "lat_direction",
          "long_direction",
          "replacement",
          "fingerprint");

  /** Types whose first field is the record's {@code priority} and is not in {@code content}. */
  private static final ImmutableSet<Integer> PRIORITY_TYPES =
      ImmutableSet.of(Type.MX, Type.SRV, Type.URI);

  /** Types whose {@code content} ends with a name, which has no final dot. */
  private static final ImmutableSet<Integer> TARGET_TYPES =
      ImmutableSet.of(
          Type.CNAME, Type.NS, Type.PTR, Type.MX, Type.SRV, Type.DNAME, RecordTypes.ALIAS);

  private RecordContent() {}

  /** Returns whether TXT {@code content} is the text itself, and not quoted strings. */
  static boolean isBareText(int type, String content) {
    return type == Type.TXT && !content.stripLeading().startsWith("\"");
  }

  static boolean hasPriority(int type) {
    return type == Type.MX || getDataFields(type).contains("priority");
  }

  static boolean haveSameFields(int type, int otherType) {
    return getDataFields(type).equals(getDataFields(otherType));
  }

  /** Refuses an unpaired surrogate, which UTF-8 would store as a question mark. */
  static String checkUnicode(String text) {
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw new InvalidInputException("the text has an unpaired UTF-16 surrogate");
    }
    return text;
  }

  /**
   * Parses {@code data} if the record has it, and {@code content} otherwise. A redundant {@code
   * content} or {@code priority} must agree with the result, or be the unchanged member of {@code
   * replaced}, as from a client that sends back what it has read.
   */
  static Bytes parse(int type, JsonInput record, String zoneName, @Nullable DnsRecord replaced) {
    JsonNode previous = replaced == null ? MissingNode.getInstance() : replaced.toJson();
    Function<String, @Nullable JsonInput> findChangedMember =
        name ->
            record.getObject().path(name).equals(previous.path(name))
                ? null
                : record.findMember(name);
    JsonInput priority = hasPriority(type) ? record.findMember("priority") : null;
    JsonInput data = record.findMember("data");
    Bytes rdata;
    if (data != null && !data.getObject().isEmpty()) {
      rdata = parseData(type, record, data, replaced);
      JsonInput content = findChangedMember.apply("content");
      if (content != null
          && !content.parseText(String::isEmpty)
          && !parseContent(type, content, hasPriority(type) ? readPriority(rdata) : null, zoneName)
              .equals(rdata)) {
        throw content.createError("it conflicts with the member \"data\"; send only one of them");
      }
    } else {
      rdata =
          parseContent(
              type,
              record.getMember("content"),
              priority == null ? null : priority.getNonNegativeInteger(),
              zoneName);
    }
    if (priority != null
        && findChangedMember.apply("priority") != null
        && record.getObject().path("priority").asDouble(-1) != readPriority(rdata)) {
      throw priority.createError(
          "it conflicts with priority=%d in \"content\" or \"data\""
              .formatted(readPriority(rdata)));
    }
    return rdata;
  }

  private static int readPriority(Bytes rdata) {
    return Short.toUnsignedInt(Shorts.fromByteArray(rdata.array()));
  }

  private static Bytes parseContent(
      int type, JsonInput content, @Nullable Integer priority, String zoneName) {
    return content.parseText(
        text -> {
          if (isBareText(type, text)) {
            return RdataCodec.parse(type, quoteText(text, CharacterStrings.MAX_BYTES));
          }
          if (RdataCodec.isStringList(type)) {
            String bytes = new String(checkUnicode(text).getBytes(UTF_8), ISO_8859_1);
            return RdataCodec.parse(type, CharacterStrings.splitLongStrings(bytes));
          }
          int fullFieldCount = type == Type.MX ? 2 : type == Type.URI ? 3 : 4;
          boolean needsPriority =
              PRIORITY_TYPES.contains(type) && splitFields(text).size() < fullFieldCount;
          if (needsPriority && priority == null) {
            throw new InvalidInputException("this type requires the member \"priority\"");
          }
          String prefix = needsPriority ? priority + " " : "";
          return RdataCodec.parse(
              type, convertTarget(type, prefix + (text.equals("@") ? zoneName : text)));
        });
  }

  private static String convertTarget(int type, String content) {
    int start = content.stripTrailing().lastIndexOf(' ') + 1;
    return TARGET_TYPES.contains(type)
        ? content.substring(0, start)
            + UnicodeNames.convertToAscii(content.substring(start).strip())
        : content;
  }

  private static Bytes parseData(
      int type, JsonInput record, JsonInput data, @Nullable DnsRecord replaced) {
    List<String> fields = getDataFields(type);
    if (fields.isEmpty()) {
      throw data.createError(
          "a %s record takes \"content\"".formatted(RecordTypes.formatType(type)));
    }
    data.allowOnly(
        Stream.concat(
                fields.stream().map(field -> field.replace("\"", "")),
                type == Type.SRV ? Stream.of("service", "proto", "name") : Stream.empty())
            .toArray(String[]::new));
    String storedText =
        replaced == null || replaced.type() != type
            ? ""
            : RdataCodec.format(type, replaced.rdata());
    List<String> storedTokens =
        storedText.isEmpty() || storedText.startsWith("\\#") ? List.of() : splitFields(storedText);
    StringJoiner text = new StringJoiner(" ");
    for (String field : fields) {
      String name = field.replace("\"", "");
      boolean isOutside = name.equals("priority") && data.findMember(name) == null;
      JsonNode value = (isOutside ? record : data).getObject().path(name);
      boolean isLast = field.equals(fields.getLast());
      if (!value.isNumber() && !value.isTextual()) {
        if (field.equals("value") && data.findMember(name) == null) {
          // An SVCB record may have no parameters.
          continue;
        }
        throw data.createError("member \"%s\" must be a number or a string".formatted(name));
      }
      if (value.isDouble() && Double.isInfinite(value.doubleValue())) {
        throw data.createError("member \"%s\" is out of range".formatted(name));
      }
      String token = value.isNumber() ? value.decimalValue().toString() : value.asText();
      if (field.endsWith("\"")) {
        int index = fields.indexOf(field);
        // An unchanged string keeps its bytes, which JSON cannot show unless they are UTF-8.
        token =
            index < storedTokens.size() && unquoteText(storedTokens.get(index)).equals(token)
                ? storedTokens.get(index)
                : quoteText(token, Integer.MAX_VALUE);
      } else if (!isLast && !token.matches("\\S+")) {
        throw data.createError("member \"%s\" must be one word".formatted(name));
      } else if (name.equals("target") || name.equals("replacement")) {
        token = UnicodeNames.convertToAscii(token);
      }
      text.add(token);
    }
    return RdataCodec.parse(type, text.toString());
  }

  /** Sets the member "content", and "priority" and "data" if the type has them. */
  static void format(int type, Bytes rdata, boolean isBareText, ObjectNode record) {
    String text = RdataCodec.format(type, rdata);
    record.put("content", type == Type.TXT && isBareText ? joinStrings(rdata) : text);
    if (text.startsWith("\\#") || type == Type.TXT) {
      return;
    }
    if (TARGET_TYPES.contains(type) && text.endsWith(".") && !text.matches("(.* )?\\.")) {
      text = text.substring(0, text.length() - 1);
    }
    List<String> tokens = splitFields(text);
    if (PRIORITY_TYPES.contains(type)) {
      record.put("priority", Integer.parseInt(tokens.getFirst()));
      text = text.substring(text.indexOf(' ') + 1);
    }
    record.put("content", text);
    List<String> fields = getDataFields(type);
    for (int i = 0; i < fields.size(); i++) {
      int end = i == fields.size() - 1 ? tokens.size() : Math.min(i + 1, tokens.size());
      String token = String.join(" ", tokens.subList(Math.min(i, end), end));
      String field = fields.get(i);
      ObjectNode data = record.withObjectProperty("data");
      if (field.endsWith("\"")) {
        data.put(field.replace("\"", ""), unquoteText(token));
      } else if (TEXT_FIELDS.contains(field) || !token.matches("-?[0-9.]+m?")) {
        data.put(field, token);
      } else {
        data.put(field, new BigDecimal(token.replace("m", "")));
      }
    }
    if (type == Type.URI) {
      record.withObjectProperty("data").remove("priority");
    }
  }

  /** Returns the concatenated character strings of TXT data. */
  static String joinStrings(Bytes rdata) {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    byte[] wire = rdata.array();
    for (int offset = 0; offset < wire.length; offset += 1 + (wire[offset] & 0xff)) {
      text.write(wire, offset + 1, wire[offset] & 0xff);
    }
    return text.toString(UTF_8);
  }

  private static List<String> getDataFields(int type) {
    return Splitter.on(' ').omitEmptyStrings().splitToList(DATA_FIELDS.getOrDefault(type, ""));
  }

  private static List<String> splitFields(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return new EntryTokenizer(bytes, 0, bytes.length).readEntry();
  }

  /** Returns quoted strings of at most {@code maxBytes}, in which no byte is special. */
  private static String quoteText(String text, int maxBytes) {
    StringBuilder quoted = new StringBuilder("\"");
    byte[] bytes = checkUnicode(text).getBytes(UTF_8);
    for (int i = 0; i < bytes.length; i++) {
      int value = bytes[i] & 0xff;
      quoted.append(i > 0 && i % maxBytes == 0 ? "\" \"" : "");
      boolean isPlain = value >= ' ' && value <= '~' && value != '"' && value != '\\';
      quoted.append(isPlain ? Character.toString(value) : "\\%03d".formatted(value));
    }
    return quoted.append('"').toString();
  }

  private static String unquoteText(String token) {
    String text = token.startsWith("\"") ? token.substring(1, token.length() - 1) : token;
    String bytes =
        ESCAPE
            .matcher(text)
            .replaceAll(
                match ->
                    Matcher.quoteReplacement(
                        match.group(1) == null
                            ? match.group(2)
                            : Character.toString(Integer.parseInt(match.group(1)))));
    return new String(bytes.getBytes(ISO_8859_1), UTF_8);
  }
}
