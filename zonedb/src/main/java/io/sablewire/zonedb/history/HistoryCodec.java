package io.sablewire.zonedb.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import com.google.common.primitives.UnsignedBytes;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Serials;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.history.ChangeDetails.DisplacedZone;
import io.sablewire.zonedb.history.ChangeDetails.SettingChange;
import io.sablewire.zonedb.history.ChangeDetails.StatusChange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of {@link ChangeDetails}. Numbers are unsigned LEB128, and a string follows its
 * length. The SQL functions {@code encode_settings_details} and {@code get_history_details} write
 * it too.
 *
 * <pre>
 * details = header serial(4 bytes) (0 | rrset_count+1 rrset*) json?
 *         | 0 kind_label
 * header  = kind(1 byte) actor_length(1 byte) interface (id_length * 2 + is_hex) credential_id address
 * rrset   = delta(previous name, name) (type * 4 + has_before * 2 + has_after)
 *           (ttl rdata)? (ttl delta(RDATA before, RDATA after))?
 * delta   = (shared_prefix_length * 2 + has_shared_suffix) shared_suffix_length? middle
 * </pre>
 *
 * The JSON object holds what an edit lacks. A reader ignores members that it does not know.
 */
public final class HistoryCodec {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
  private static final Map<Integer, HistoryKind> KINDS =
      Maps.uniqueIndex(List.of(HistoryKind.values()), kind -> kind.code);
  private static final Map<Integer, Actor.Interface> INTERFACES =
      Maps.uniqueIndex(List.of(Actor.Interface.values()), via -> via.code);
  private static final CharMatcher HEX_DIGITS = CharMatcher.anyOf("0123456789abcdef");
  private static final byte[] EMPTY = {};

  /** Above the encoded size of the numbers of an actor, or of one RRset. */
  private static final int MAX_HEADER_BYTES = 48;

  private HistoryCodec() {}

  public static byte[] encodeDetails(ChangeDetails details) {
    List<RRsetChange> rrsets = Objects.requireNonNullElse(details.rrsets(), List.of());
    byte[] actor = encodeActor(details.actor());
    byte[] json = encodeJson(details);
    int maxLength = MAX_HEADER_BYTES + actor.length + json.length;
    for (RRsetChange change : rrsets) {
      maxLength += MAX_HEADER_BYTES + change.name().bytes().length();
      maxLength += getRdata(change.before()).length + getRdata(change.after()).length;
    }
    ByteBuffer output = ByteBuffer.allocate(maxLength);
    output.put((byte) details.kind().code).put(actor).putInt((int) details.serial());
    writeNumber(output, details.rrsets() == null ? 0 : rrsets.size() + 1);
    byte[] previousName = EMPTY;
    for (RRsetChange change : rrsets) {
      writeDelta(output, previousName, change.name().bytes().array());
      previousName = change.name().bytes().array();
      RRset before = change.before();
      RRset after = change.after();
      writeNumber(output, change.type() * 4 + (before == null ? 0 : 2) + (after == null ? 0 : 1));
      if (before != null) {
        writeNumber(output, before.ttl());
        writeString(output, getRdata(before));
      }
      if (after != null) {
        writeNumber(output, after.ttl());
        writeDelta(output, getRdata(before), getRdata(after));
      }
    }
    return Arrays.copyOf(output.put(json).array(), output.position());
  }

  /** Reads all remaining bytes of {@code input}. */
  public static ChangeDetails decodeDetails(ByteBuffer input) {
    int kindCode = input.get();
    if (kindCode == 0) {
      return new ChangeDetails(
          HistoryKind.parse(UTF_8.decode(input).toString()),
          new Actor(null, null, Actor.Interface.UNKNOWN),
          null);
    }
    HistoryKind kind = KINDS.getOrDefault(kindCode, HistoryKind.UNKNOWN);
    Actor actor = decodeActor(input);
    long serial = Integer.toUnsignedLong(input.getInt());
    int rrsetCount = readNumber(input) - 1;
    List<RRsetChange> rrsets = rrsetCount < 0 ? null : readRRsets(input, rrsetCount);
    return decodeJson(input, kind, actor, serial, rrsets);
  }

  /** Also the form in which a forwarded write or a stored job carries its actor. */
  public static byte[] encodeActor(Actor actor) {
    String id = Strings.nullToEmpty(actor.credentialId());
    boolean isHex = id.length() % 2 == 0 && HEX_DIGITS.matchesAllOf(id);
    byte[] idBytes = isHex ? HexFormat.of().parseHex(id) : id.getBytes(UTF_8);
    byte[] address = actor.address() == null ? EMPTY : actor.address().getAddress();
    ByteBuffer output = ByteBuffer.allocate(MAX_HEADER_BYTES + idBytes.length);
    output.position(1).put((byte) actor.via().code);
    writeNumber(output, idBytes.length * 2 + (isHex ? 1 : 0));
    output.put(idBytes).put(address).put(0, UnsignedBytes.checkedCast(output.position() - 1));
    return Arrays.copyOf(output.array(), output.position());
  }

  public static Actor decodeActor(ByteBuffer input) {
    int length = Byte.toUnsignedInt(input.get());
    int endIndex = input.position() + length;
    Actor.Interface via = INTERFACES.getOrDefault((int) input.get(), Actor.Interface.UNKNOWN);
    int idHeader = readNumber(input);
    byte[] idBytes = readBytes(input, idHeader / 2);
    String id = idHeader % 2 == 1 ? HexFormat.of().formatHex(idBytes) : new String(idBytes, UTF_8);
    byte[] address = readBytes(input, endIndex - input.position());
    try {
      return new Actor(
          Strings.emptyToNull(id),
          address.length == 0 ? null : InetAddress.getByAddress(address),
          via);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the prefix of {@code details} that the next entry of a block may omit. */
  static byte[] copyHeader(byte[] details) {
    return Arrays.copyOf(details, Math.min(details.length, 2 + Byte.toUnsignedInt(details[1])));
  }

  private static List<RRsetChange> readRRsets(ByteBuffer input, int count) {
    List<RRsetChange> changes = new ArrayList<>(count);
    byte[] name = EMPTY;
    while (changes.size() < count) {
      name = readDelta(input, name);
      int header = readNumber(input);
      int type = header / 4;
      RRset before =
          (header & 2) == 0
              ? null
              : new RRset(type, readNumber(input), Bytes.wrap(readString(input)));
      RRset after =
          (header & 1) == 0
              ? null
              : new RRset(type, readNumber(input), Bytes.wrap(readDelta(input, getRdata(before))));
      changes.add(new RRsetChange(new NameKey(Bytes.wrap(name)), type, before, after));
    }
    return changes;
  }

  private static byte[] getRdata(@Nullable RRset rrset) {
    return rrset == null ? EMPTY : rrset.encodedRdata().array();
  }

  private static byte[] encodeJson(ChangeDetails details) {
    ObjectNode json = MAPPER.createObjectNode();
    details
        .settings()
        .forEach(
            (name, change) ->
                json.withObjectProperty("settings")
                    .putArray(name)
                    .add(change.before())
                    .add(change.after()));
    ChangeCounts counts = details.counts();
    if (counts != null) {
      json.putArray("counts").add(counts.added()).add(counts.changed()).add(counts.removed());
    }
    StatusChange status = details.status();
    if (status != null) {
      json.putArray("status")
          .add(Objects.toString(status.before(), null))
          .add(status.after().toString());
    }
    long serialStep = Serials.wrapNumber(details.serial() - details.previousSerial());
    if (serialStep != 1) {
      json.put("serial_step", serialStep);
    }
    if (details.restoredVersion() != 0) {
      json.put("restored", details.restoredVersion());
    }
    DisplacedZone displaced = details.displacedZone();
    if (displaced != null) {
      json.putArray("displaced").add(displaced.zoneId()).add(displaced.status().toString());
    }
    return json.isEmpty() ? EMPTY : json.toString().getBytes(UTF_8);
  }

  private static ChangeDetails decodeJson(
      ByteBuffer input,
      HistoryKind kind,
      Actor actor,
      long serial,
      @Nullable List<RRsetChange> rrsets) {
    JsonNode json;
    try {
      json =
          input.hasRemaining()
              ? MAPPER.readTree(UTF_8.decode(input).toString())
              : MissingNode.getInstance();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Map<String, SettingChange> settings = new TreeMap<>();
    json.path("settings")
        .forEachEntry(
            (name, pair) -> settings.put(name, new SettingChange(pair.get(0), pair.get(1))));
    JsonNode counts = json.get("counts");
    JsonNode status = json.get("status");
    JsonNode displaced = json.get("displaced");
    return new ChangeDetails(
        kind,
        actor,
        Serials.wrapNumber(serial - json.path("serial_step").asLong(1)),
        serial,
        rrsets,
        counts == null
            ? null
            : new ChangeCounts(
                counts.get(0).asLong(), counts.get(1).asLong(), counts.get(2).asLong()),
        settings,
        status == null
            ? null
            : new StatusChange(
                status.get(0).isNull() ? null : ZoneStatus.parse(status.get(0).asText()),
                ZoneStatus.parse(status.get(1).asText())),
        json.path("restored").asLong(),
        displaced == null
            ? null
            : new DisplacedZone(
                displaced.get(0).asLong(), ZoneStatus.parse(displaced.get(1).asText())));
  }

  /** One added or removed record of a large RRset then costs only its own bytes. */
  private static void writeDelta(ByteBuffer output, byte[] base, byte[] value) {
    int mismatchIndex = Arrays.mismatch(base, value);
    int prefixLength = mismatchIndex < 0 ? value.length : mismatchIndex;
    int suffixLength = 0;
    while (prefixLength + suffixLength < Math.min(base.length, value.length)
        && base[base.length - suffixLength - 1] == value[value.length - suffixLength - 1]) {
      suffixLength++;
    }
    writeNumber(output, prefixLength * 2 + (suffixLength > 0 ? 1 : 0));
    if (suffixLength > 0) {
      writeNumber(output, suffixLength);
    }
    writeNumber(output, value.length - prefixLength - suffixLength);
    output.put(value, prefixLength, value.length - prefixLength - suffixLength);
  }

  private static byte[] readDelta(ByteBuffer input, byte[] base) {
    int header = readNumber(input);
    int prefixLength = header / 2;
    int suffixLength = header % 2 == 0 ? 0 : readNumber(input);
    int middleLength = readNumber(input);
    byte[] value = Arrays.copyOf(base, prefixLength + middleLength + suffixLength);
    input.get(value, prefixLength, middleLength);
    System.arraycopy(
        base, base.length - suffixLength, value, prefixLength + middleLength, suffixLength);
    return value;
  }

  private static void writeString(ByteBuffer output, byte[] value) {
    writeNumber(output, value.length);
    output.put(value);
  }

  private static byte[] readString(ByteBuffer input) {
    return readBytes(input, readNumber(input));
  }

  static byte[] readBytes(ByteBuffer input, int length) {
    byte[] value = new byte[length];
    input.get(value);
    return value;
  }

  private static void writeNumber(ByteBuffer output, int value) {
    for (; value >= 0x80; value >>>= 7) {
      output.put((byte) (value | 0x80));
    }
    output.put((byte) value);
  }

  private static int readNumber(ByteBuffer input) {
    int value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = input.get();
      value |= (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
