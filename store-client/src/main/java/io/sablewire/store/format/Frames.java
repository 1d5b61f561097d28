package io.sablewire.store.format;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.luben.zstd.ZstdException;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.sablewire.store.proto.LogFormat.Fragment;
import io.sablewire.store.proto.LogFormat.LogRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The envelope of an edge-log record, in Kafka and on replication streams.
 *
 * <pre>
 * CRC-32C of the rest (4), format version (1), is compressed (1), payload length (4), payload
 * </pre>
 *
 * <p>The payload is a {@code LogRecord} message, which may be compressed with Zstandard, and the
 * length is that before compression. The payload of a restart frame is the new log id (8). The
 * record at offset N advances a replica to position N + 1.
 *
 * <p>Batches of up to 16 KiB share a frame, and one of up to 512 KiB has its own. A larger one, of
 * up to 64 MiB, is sent in fragments and applied atomically with the last.
 *
 * <p>Every node skips the same malformed payloads and batches, and counts them. A root replaces a
 * Kafka record that has a wrong checksum with an empty frame. On a replication stream, a wrong
 * checksum ends the connection.
 */
public final class Frames {
  public static final int FORMAT_VERSION = 1;

  /** Marks a restart frame, at which a release that cannot restart its replica must stop. */
  private static final int RESTART_FORMAT_VERSION = 2;

  /**
   * Marks the frames of a batch that puts an image pointer, at which a release without images must
   * stop. Their payload is that of {@link #FORMAT_VERSION}.
   */
  public static final int IMAGE_FORMAT_VERSION = 3;

  /** The size of each fragment of a larger batch, except the last. */
  public static final int FRAGMENT_BYTES = 500 << 10;

  public static final int MAX_PAYLOAD_BYTES = 512 << 10;

  private static final int HEADER_BYTES = 10;

  public static final int MAX_FRAME_BYTES = HEADER_BYTES + MAX_PAYLOAD_BYTES;

  private static final int VERSION_OFFSET = 4;
  private static final int MIN_COMPRESSED_PAYLOAD_BYTES = 512;

  private Frames() {}

  /** Wraps an encoded {@link LogRecord}. */
  public static byte[] encodeFrame(byte[] payload) {
    return encodeFrame(payload, FORMAT_VERSION);
  }

  private static byte[] encodeFrame(byte[] payload, int formatVersion) {
    checkArgument(
        payload.length <= MAX_PAYLOAD_BYTES, "payload length=%s is too large", payload.length);
    byte[] body =
        payload.length < MIN_COMPRESSED_PAYLOAD_BYTES
            ? payload
            : FrameCompression.compress(payload);
    boolean isCompressed = body.length < payload.length;
    ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + Math.min(body.length, payload.length));
    frame.putInt(0).put((byte) formatVersion).put((byte) (isCompressed ? 1 : 0));
    frame.putInt(payload.length).put(isCompressed ? body : payload);
    return frame.putInt(0, computeChecksum(frame.array())).array();
  }

  /** Wraps an encoded {@link LogRecord} of any size in one frame, or in fragments. */
  public static List<byte[]> encodeFrames(byte[] payload, long transferId) {
    return encodeFrames(payload, transferId, FORMAT_VERSION);
  }

  public static List<byte[]> encodeFrames(byte[] payload, long transferId, int formatVersion) {
    if (payload.length <= MAX_PAYLOAD_BYTES) {
      return List.of(encodeFrame(payload, formatVersion));
    }
    List<byte[]> frames = new ArrayList<>();
    for (int offset = 0; offset < payload.length; offset += FRAGMENT_BYTES) {
      int length = Math.min(FRAGMENT_BYTES, payload.length - offset);
      Fragment.Builder fragment =
          Fragment.newBuilder()
              .setTransferId(transferId)
              .setIndex(frames.size())
              .setIsLast(offset + length == payload.length)
              .setData(UnsafeByteOperations.unsafeWrap(payload, offset, length));
      frames.add(
          encodeFrame(
              LogRecord.newBuilder().setFragment(fragment).build().toByteArray(), formatVersion));
    }
    return frames;
  }

  /** Returns the frame that begins the log {@code logId}, with an empty and unfilled store. */
  public static byte[] encodeRestartFrame(long logId) {
    return encodeFrame(Longs.toByteArray(logId), RESTART_FORMAT_VERSION);
  }

  /** Returns the log id of an intact restart frame, and 0 for any other intact frame. */
  public static long getRestartLogId(byte[] frame) {
    return getFormatVersion(frame) == RESTART_FORMAT_VERSION
            && frame.length == HEADER_BYTES + Long.BYTES
        ? ByteBuffer.wrap(frame).getLong(HEADER_BYTES)
        : 0;
  }

  /** Returns a frame that changes nothing, and whose checksum depends on {@code logId}. */
  public static byte[] encodePaddingFrame(long logId) {
    return encodeFrame(LogRecord.newBuilder().setLogId(logId).build().toByteArray());
  }

  /** Returns whether {@code frame} has a legal length and a matching checksum. */
  public static boolean isIntact(byte[] frame) {
    return frame.length >= HEADER_BYTES
        && frame.length <= MAX_FRAME_BYTES
        && getChecksum(frame) == computeChecksum(frame);
  }

  public static int getChecksum(byte[] frame) {
    return ByteBuffer.wrap(frame).getInt(0);
  }

  /** Returns the format version of an intact frame. */
  public static int getFormatVersion(byte[] frame) {
    return Byte.toUnsignedInt(frame[VERSION_OFFSET]);
  }

  /** Returns whether an intact frame has a version that {@link #decodeFrame} accepts. */
  public static boolean hasSupportedVersion(byte[] frame) {
    int version = getFormatVersion(frame);
    return version == FORMAT_VERSION || version == IMAGE_FORMAT_VERSION;
  }

  /** Returns an upper bound on the bytes that decoding an intact frame yields. */
  public static int getPayloadBytes(byte[] frame) {
    return Math.clamp(
        ByteBuffer.wrap(frame).getInt(HEADER_BYTES - Integer.BYTES), 0, MAX_PAYLOAD_BYTES);
  }

  /**
   * Unwraps a frame.
   *
   * @throws FormatException if it is not a valid frame of a supported version
   */
  public static LogRecord decodeFrame(byte[] frame) {
    if (!isIntact(frame) || !hasSupportedVersion(frame)) {
      throw new FormatException(
          "Frame of length=%d has a wrong checksum or format version".formatted(frame.length));
    }
    ByteBuffer header = ByteBuffer.wrap(frame).position(VERSION_OFFSET + 1);
    boolean isCompressed = header.get() != 0;
    int payloadLength = header.getInt();
    int bodyLength = frame.length - HEADER_BYTES;
    if (payloadLength < 0 || payloadLength > MAX_PAYLOAD_BYTES) {
      throw new FormatException("Frame has an invalid payloadLength=" + payloadLength);
    }
    if (!isCompressed) {
      checkLength(bodyLength, payloadLength);
      return parseRecord(UnsafeByteOperations.unsafeWrap(frame, HEADER_BYTES, bodyLength));
    }
    byte[] payload = new byte[payloadLength];
    try {
      checkLength(FrameCompression.decompress(frame, HEADER_BYTES, payload), payloadLength);
    } catch (ZstdException e) {
      throw new FormatException("Cannot decompress frame: " + e.getMessage(), e);
    }
    return parseRecord(UnsafeByteOperations.unsafeWrap(payload));
  }

  /** Parses the payload of a frame, or of reassembled fragments. */
  public static LogRecord parseRecord(ByteString payload) {
    try {
      return LogRecord.parseFrom(payload);
    } catch (InvalidProtocolBufferException e) {
      throw new FormatException("Cannot parse log record: " + e.getMessage(), e);
    }
  }

  private static void checkLength(long actualLength, int payloadLength) {
    if (actualLength != payloadLength) {
      throw new FormatException(
          "Frame has actualLength=%d but payloadLength=%d".formatted(actualLength, payloadLength));
    }
  }

  private static int computeChecksum(byte[] frame) {
    CRC32C checksum = new CRC32C();
    checksum.update(frame, VERSION_OFFSET, frame.length - VERSION_OFFSET);
    return (int) checksum.getValue();
  }
}
