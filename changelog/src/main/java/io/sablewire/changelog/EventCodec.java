package io.sablewire.changelog;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.Charge;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.NameKey;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of a change on the change log, which the SQL function {@code update_zone_settings}
 * writes too. An event only starts a build: builders take the exact scope from the {@code changes}
 * table.
 */
public final class EventCodec {
  public static final int FORMAT_VERSION = 1;
  public static final int MAX_EVENT_BYTES = 256 * 1024;

  /** An event lists at most this many names and types, which keeps it below the byte limit. */
  public static final int MAX_LIST_LENGTH = 128;

  private static final int MAX_ACCOUNT_LENGTH = 128;

  private static final ObjectMapper MAPPER =
      new ObjectMapper(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(16).build())
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private EventCodec() {}

  public static byte[] encode(Change change) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(256);
    try (JsonGenerator json = MAPPER.createGenerator(output)) {
      json.writeStartObject();
      json.writeNumberField("format", FORMAT_VERSION);
      json.writeStringField("domain", change.domain().toString());
      json.writeNumberField("version", change.version().number());
      // Strings, because many JSON libraries round integers above 2^53.
      json.writeStringField("history_token", Long.toString(change.version().historyToken()));
      json.writeStringField("previous_token", Long.toString(change.previousToken()));
      json.writeStringField("zone_id", Long.toString(change.zoneId()));
      json.writeStringField("kind", change.kind().toString());
      json.writeArrayFieldStart("name_keys");
      for (NameKey name : truncateList(change.names())) {
        json.writeString(name.bytes().toHex());
      }
      json.writeEndArray();
      json.writeArrayFieldStart("types");
      for (int type : truncateList(change.types())) {
        json.writeNumber(type);
      }
      json.writeEndArray();
      json.writeArrayFieldStart("settings");
      for (String name : change.settingNames()) {
        json.writeString(name);
      }
      json.writeEndArray();
      if (!change.charge().equals(Charge.NONE)) {
        json.writeStringField("account", change.charge().account());
        json.writeNumberField("name_count", change.charge().nameCount());
        json.writeNumberField("value_bytes", change.charge().valueBytes());
      }
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  private static <T> List<T> truncateList(List<T> items) {
    return items.subList(0, Math.min(items.size(), MAX_LIST_LENGTH));
  }

  /**
   * Decodes a Kafka record's value. Unknown members are ignored. An event of a newer format has the
   * kind {@code UNKNOWN}.
   *
   * @throws InvalidInputException if the event is unreadable; no input causes another exception
   */
  public static Change decode(byte @Nullable [] value) {
    if (value == null || value.length > MAX_EVENT_BYTES) {
      throw new InvalidInputException(
          "Invalid event: expected a value of at most %d bytes".formatted(MAX_EVENT_BYTES));
    }
    JsonNode event;
    try {
      event = MAPPER.readTree(value);
    } catch (IOException e) {
      throw new InvalidInputException("Invalid event JSON: " + e.getMessage(), e);
    }
    boolean isKnownFormat =
        readInteger("format", event.path("format"), 1, Long.MAX_VALUE) == FORMAT_VERSION;
    DnsName domain = DnsName.parse(readText("domain", event.path("domain")));
    return new Change(
        domain,
        new DomainVersion(readLong(event, "version", 1), readToken(event, "history_token")),
        readToken(event, "previous_token"),
        readLong(event, "zone_id", Long.MIN_VALUE),
        isKnownFormat
            ? Change.Kind.parse(readText("kind", event.path("kind")))
            : Change.Kind.UNKNOWN,
        isKnownFormat ? readList(event, "name_keys", EventCodec::readNameKey) : List.of(),
        isKnownFormat
            ? readList(event, "types", type -> (int) readInteger("types", type, 1, 0xffff))
            : List.of(),
        isKnownFormat ? readList(event, "settings", name -> readText("settings", name)) : List.of(),
        null,
        isKnownFormat ? readCharge(event) : Charge.NONE);
  }

  /** A charge only orders builds, so a malformed member is read as absent. */
  private static Charge readCharge(JsonNode event) {
    JsonNode account = event.path("account");
    return new Charge(
        account.isTextual() && account.textValue().length() <= MAX_ACCOUNT_LENGTH
            ? account.textValue()
            : "",
        Math.max(0, event.path("name_count").intValue()),
        Math.max(0, event.path("value_bytes").intValue()));
  }

  private static long readToken(JsonNode event, String member) {
    return readLong(event, member, Long.MIN_VALUE);
  }

  private static long readLong(JsonNode event, String member, long min) {
    return readInteger(member, event.path(member), min, Long.MAX_VALUE);
  }

  private static long readInteger(String member, JsonNode node, long min, long max) {
    Long number =
        node.isTextual() || node.isIntegralNumber() ? Longs.tryParse(node.asText()) : null;
    if (number == null || number < min || number > max) {
      throw createError(member, node, "an integer from %d to %d".formatted(min, max));
    }
    return number;
  }

  private static String readText(String member, JsonNode node) {
    if (!node.isTextual()) {
      throw createError(member, node, "a string");
    }
    return node.textValue();
  }

  private static NameKey readNameKey(JsonNode node) {
    String hex = readText("name_keys", node);
    try {
      NameKey name = new NameKey(Bytes.parseHex(hex));
      if (name.isValid()) {
        return name;
      }
    } catch (IllegalArgumentException e) {
      // Reported below.
    }
    throw createError("name_keys", node, "a name key in hexadecimal");
  }

  private static <T> List<T> readList(JsonNode event, String member, Function<JsonNode, T> reader) {
    JsonNode node = event.path(member);
    if (!node.isArray() && !node.isMissingNode()) {
      throw createError(member, node, "an array");
    }
    List<T> values = new ArrayList<>(node.size());
    node.forEach(element -> values.add(reader.apply(element)));
    return values;
  }

  private static InvalidInputException createError(String member, JsonNode node, String expected) {
    return new InvalidInputException(
        "Invalid event member %s=%s: expected %s"
            .formatted(member, Ascii.truncate(node.toString(), 100, "..."), expected));
  }
}
