package io.sablewire.edge.replica;

import io.sablewire.store.format.FormatException;
import io.sablewire.store.format.Frames;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.zip.CRC32C;

/**
 * All that the guard has read for the batches of one frame, so that other nodes apply it without a
 * read (journal/relay-verdicts.md). It is a function of the log. Immutable.
 *
 * <pre>
 * CRC-32C of the position (8), the frame's checksum (4) and the rest (4); two bits for each batch
 * </pre>
 */
public final class Verdict {
  /** What the guard has found for one batch. */
  enum Outcome {
    ACCEPTED,
    /** Accepted, and the previous state had open work. */
    ACCEPTED_AFTER_OPEN_WORK,
    /** Rejected or malformed. */
    REJECTED,
    /** The replica was already ahead of the batch. A frame with such a batch gets no verdict. */
    UNKNOWN
  }

  private static final int CHECKSUM_BYTES = Integer.BYTES;

  private final byte[] encoded;

  private Verdict(byte[] encoded) {
    this.encoded = encoded;
  }

  /** {@code outcomes} must not contain {@link Outcome#UNKNOWN}. */
  static Verdict create(long position, byte[] frame, Iterable<Outcome> outcomes) {
    BitSet bits = new BitSet();
    int bitIndex = 0;
    for (Outcome outcome : outcomes) {
      bits.set(bitIndex++, outcome == Outcome.REJECTED);
      bits.set(bitIndex++, outcome == Outcome.ACCEPTED_AFTER_OPEN_WORK);
    }
    byte[] body = bits.toByteArray();
    ByteBuffer encoded =
        ByteBuffer.allocate(CHECKSUM_BYTES + body.length).put(CHECKSUM_BYTES, body);
    return new Verdict(
        encoded.putInt(0, computeChecksum(position, frame, encoded.array())).array());
  }

  /**
   * @throws FormatException unless {@code encoded} is a verdict for {@code frame} at {@code
   *     position}
   */
  static Verdict decode(long position, byte[] frame, byte[] encoded) {
    if (encoded.length < CHECKSUM_BYTES
        || ByteBuffer.wrap(encoded).getInt() != computeChecksum(position, frame, encoded)) {
      throw new FormatException("The verdict at position=" + position + " has a wrong checksum");
    }
    return new Verdict(encoded);
  }

  /** The caller must not modify the result. */
  byte[] encode() {
    return encoded;
  }

  /**
   * {@code batchIndex} counts the frame's own batches, and then those that its fragment completes.
   */
  public boolean isRejected(int batchIndex) {
    return getBit(2 * batchIndex);
  }

  Outcome getOutcome(int batchIndex) {
    if (isRejected(batchIndex)) {
      return Outcome.REJECTED;
    }
    return getBit(2 * batchIndex + 1) ? Outcome.ACCEPTED_AFTER_OPEN_WORK : Outcome.ACCEPTED;
  }

  private boolean getBit(int bitIndex) {
    int offset = CHECKSUM_BYTES + bitIndex / Byte.SIZE;
    return offset < encoded.length && (encoded[offset] & (1 << (bitIndex % Byte.SIZE))) != 0;
  }

  private static int computeChecksum(long position, byte[] frame, byte[] encoded) {
    CRC32C checksum = new CRC32C();
    checksum.update(
        ByteBuffer.allocate(12).putLong(position).putInt(Frames.getChecksum(frame)).array());
    checksum.update(encoded, CHECKSUM_BYTES, encoded.length - CHECKSUM_BYTES);
    return (int) checksum.getValue();
  }
}
