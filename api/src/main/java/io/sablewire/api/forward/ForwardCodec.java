package io.sablewire.api.forward;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.buffer.ByteBuf;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.write.AliasPolicy;
import io.sablewire.api.write.RetryGuard;
import io.sablewire.api.write.Watermark;
import io.sablewire.api.write.WriteException;
import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteRequest.PatchRRsets;
import io.sablewire.api.write.WriteRequest.RRsetPatch;
import io.sablewire.api.write.WriteRequest.UpdateZone;
import io.sablewire.api.write.WriteRequest.ZoneWrite;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.core.dnssec.KeyCommand;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.Charge;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.history.Actor;
import io.sablewire.zonedb.history.HistoryCodec;
import io.sablewire.zonedb.write.RequestId;
import io.sablewire.zonedb.write.ZoneRow;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The binary form of forwarded writes and their outcomes. Any change to it, or to the order of the
 * enums that it holds, needs a new {@link #PATH}: nodes of different versions then do not connect.
 */
final class ForwardCodec {
  static final String PATH = "/v1/forwarded-writes/7";

  private static final int MAX_PATCH_COUNT = 16;
  private static final int MAX_RDATA_BYTES = 4096;
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final List<Change.Kind> KINDS = List.of(Change.Kind.values());

  private ForwardCodec() {}

  /**
   * Returns whether {@code request} is small, of a frequent kind, lists all that it writes, and has
   * an idempotency key, with which the sender can repeat it.
   */
  static boolean isForwardable(WriteRequest request) {
    if (request.guard().requestId() == null) {
      return false;
    }
    if (!(request instanceof PatchRRsets edit)) {
      return request instanceof UpdateZone update
          && update.status() == null
          && !update.settings().has(KeyCommand.PATCH_MEMBER)
          && !update.settings().has(AliasPolicy.SCANNED_VERSION_MEMBER);
    }
    int byteCount = 0;
    for (RRsetPatch patch : edit.patches()) {
      if (patch.keepsTtl() || patch.keepsRecords()) {
        return false;
      }
      byteCount += patch.rrset() == null ? 0 : patch.rrset().encodedRdata().length();
    }
    return edit.patches().size() <= MAX_PATCH_COUNT && byteCount <= MAX_RDATA_BYTES;
  }

  /** Returns a forwardable request with another guard. */
  static ZoneWrite replaceGuard(ZoneWrite request, RetryGuard guard) {
    ZoneTarget target = request.target().withGuard(guard);
    return request instanceof PatchRRsets edit
        ? new PatchRRsets(target, edit.patches())
        : new UpdateZone(target, null, ((UpdateZone) request).settings());
  }

  /** {@code request} must be forwardable. */
  static void writeRequest(ByteBuf output, ZoneWrite request, Watermark watermark) {
    ZoneTarget target = request.target();
    RequestId requestId = requireNonNull(target.guard().requestId());
    output
        .writeLong(requestId.id().getMostSignificantBits())
        .writeLong(requestId.id().getLeastSignificantBits())
        .writeInt(requestId.fingerprint())
        .writeLong(target.guard().deadlineEpochMillis())
        .writeShort(watermark.shardIndex())
        .writeLong(watermark.transactionId());
    writeBytes(
        output,
        Objects.requireNonNullElse(target.guard().credential().tokenHash(), Bytes.EMPTY).array());
    writeBytes(output, HistoryCodec.encodeActor(target.guard().actor()));
    output
        .writeLong(target.zoneId())
        .writeLong(target.ifMatchVersion() == null ? -1 : target.ifMatchVersion())
        .writeBoolean(target.account() != null);
    if (target.account() != null) {
      writeText(output, target.account());
    }
    output.writeBoolean(request instanceof PatchRRsets);
    if (request instanceof PatchRRsets edit) {
      writeList(output, edit.patches(), patch -> writePatch(output, patch));
    } else {
      writeText(output, ((UpdateZone) request).settings().toString());
    }
  }

  static ZoneWrite readRequest(
      ByteBuf input, BooleanSupplier isAbandoned, Function<Bytes, CredentialCheck> tokenChecks) {
    RequestId id = new RequestId(new UUID(input.readLong(), input.readLong()), input.readInt());
    long deadlineEpochMillis = input.readLong();
    Watermark watermark = new Watermark(input.readUnsignedShort(), input.readLong());
    byte[] tokenHash = readBytes(input);
    CredentialCheck credential =
        tokenHash.length == 0 ? CredentialCheck.NONE : tokenChecks.apply(Bytes.wrap(tokenHash));
    Actor actor = HistoryCodec.decodeActor(ByteBuffer.wrap(readBytes(input)));
    RetryGuard guard =
        new RetryGuard(id, deadlineEpochMillis, null, credential.withActor(actor), watermark);
    long zoneId = input.readLong();
    long version = input.readLong();
    String account = input.readBoolean() ? readText(input) : null;
    ZoneTarget target =
        new ZoneTarget(zoneId, account, version < 0 ? null : version, isAbandoned, guard);
    if (input.readBoolean()) {
      return new PatchRRsets(target, readList(input, () -> readPatch(input)));
    }
    try {
      return new UpdateZone(target, null, (ObjectNode) MAPPER.readTree(readText(input)));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void writePatch(ByteBuf output, RRsetPatch patch) {
    writeBytes(output, patch.name().key().bytes().array());
    output.writeShort(patch.type()).writeBoolean(patch.rrset() != null);
    if (patch.rrset() != null) {
      writeBytes(output.writeInt(patch.rrset().ttl()), patch.rrset().encodedRdata().array());
    }
  }

  private static RRsetPatch readPatch(ByteBuf input) {
    DnsName name = new DnsName(readKey(input));
    int type = input.readUnsignedShort();
    RRset rrset =
        input.readBoolean() ? new RRset(type, input.readInt(), Bytes.wrap(readBytes(input))) : null;
    return new RRsetPatch(name, type, rrset);
  }

  /** Omits the records, and the zone of an edit, which no reply to such a request shows. */
  static void writeResult(ByteBuf output, WriteResult result) {
    Change change = result.change();
    writeBytes(output, change.domain().key().bytes().array());
    output
        .writeLong(change.version().number())
        .writeLong(change.version().historyToken())
        .writeLong(change.previousToken())
        .writeLong(change.zoneId())
        .writeByte(KINDS.indexOf(change.kind()));
    writeList(output, change.names(), name -> writeBytes(output, name.bytes().array()));
    writeList(output, change.types(), output::writeShort);
    writeList(output, change.settingNames(), name -> writeText(output, name));
    if (change.kind() == Change.Kind.EDIT_RECORDS) {
      writeText(output, result.charge().account());
      output.writeInt(result.charge().valueBytes());
    } else {
      ZoneRow row = requireNonNull(result.row());
      writeText(output, row.zone().status().toString());
      writeText(output, row.zone().settings().toString());
      writeText(
          output.writeLong(row.zone().generation()).writeLong(row.zone().serial()), row.account());
      output.writeLong(row.version()).writeLong(row.importedRRsetCount());
      output.writeBoolean(row.isDeleted());
    }
  }

  static WriteResult readResult(ByteBuf input) {
    Change change =
        new Change(
            new DnsName(readKey(input)),
            new DomainVersion(input.readLong(), input.readLong()),
            input.readLong(),
            input.readLong(),
            KINDS.get(input.readByte()),
            readList(input, () -> readKey(input)),
            readList(input, input::readUnsignedShort),
            readList(input, () -> readText(input)));
    if (change.kind() == Change.Kind.EDIT_RECORDS) {
      Charge charge = new Charge(readText(input), change.names().size(), input.readInt());
      return new WriteResult(change, null, List.of(), List.of(), charge);
    }
    Zone zone =
        new Zone(
            change.zoneId(),
            change.domain(),
            ZoneStatus.parse(readText(input)),
            ZoneSettings.parse(readText(input)),
            input.readLong(),
            input.readLong());
    ZoneRow row =
        new ZoneRow(zone, readText(input), input.readLong(), input.readLong(), input.readBoolean());
    return new WriteResult(change, row, List.of());
  }

  static void writeError(ByteBuf output, WriteException error) {
    writeText(output, error.getReason().name());
    writeText(output, String.valueOf(error.getMessage()));
  }

  static WriteException readError(ByteBuf input) {
    return new WriteException(Reason.valueOf(readText(input)), readText(input));
  }

  private static <T> void writeList(ByteBuf output, List<T> elements, Consumer<T> writer) {
    output.writeShort(elements.size());
    elements.forEach(writer);
  }

  private static <T> List<T> readList(ByteBuf input, Supplier<T> reader) {
    int count = input.readUnsignedShort();
    List<T> elements = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      elements.add(reader.get());
    }
    return elements;
  }

  private static void writeText(ByteBuf output, String text) {
    writeBytes(output, text.getBytes(UTF_8));
  }

  private static String readText(ByteBuf input) {
    return new String(readBytes(input), UTF_8);
  }

  private static NameKey readKey(ByteBuf input) {
    return new NameKey(Bytes.wrap(readBytes(input)));
  }

  private static void writeBytes(ByteBuf output, byte[] bytes) {
    output.writeMedium(bytes.length).writeBytes(bytes);
  }

  private static byte[] readBytes(ByteBuf input) {
    byte[] bytes = new byte[input.readUnsignedMedium()];
    input.readBytes(bytes);
    return bytes;
  }
}
