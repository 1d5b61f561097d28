package io.sablewire.edge.replica;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.sablewire.store.format.FormatException;
import io.sablewire.store.format.Frames;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An intact frame and its verdict.
 *
 * @param verdict null if no node has decided it yet, so that this node must guard the batches
 */
@SuppressWarnings("ArrayRecordComponent") // Frames are immutable and never compared.
public record GuardedFrame(byte[] bytes, @Nullable Verdict verdict) {
  private static final byte[] NO_VERDICT = new byte[0];

  public static List<GuardedFrame> listWithoutVerdicts(List<byte[]> frames) {
    return List.copyOf(Lists.transform(frames, frame -> new GuardedFrame(frame, null)));
  }

  /**
   * The inverse of {@link #bytes} and {@link #encodeVerdict}.
   *
   * @throws FormatException if either has a wrong checksum for {@code position}
   */
  static GuardedFrame decode(long position, byte[] frame, byte[] verdict) {
    if (!Frames.isIntact(frame)) {
      throw new FormatException("The frame at position=" + position + " has a wrong checksum");
    }
    return new GuardedFrame(
        frame, verdict.length == 0 ? null : Verdict.decode(position, frame, verdict));
  }

  /**
   * Decodes the frames that follow {@code position}. An earlier release sends no {@code verdicts}.
   */
  public static List<GuardedFrame> decodeAll(
      long position, List<ByteString> frames, List<ByteString> verdicts) {
    List<GuardedFrame> decoded = new ArrayList<>(frames.size());
    for (int index = 0; index < frames.size(); index++) {
      byte[] verdict = index < verdicts.size() ? verdicts.get(index).toByteArray() : NO_VERDICT;
      decoded.add(decode(position + index + 1, frames.get(index).toByteArray(), verdict));
    }
    return decoded;
  }

  /** Returns no bytes without a verdict. The caller must not modify the result. */
  public byte[] encodeVerdict() {
    return verdict == null ? NO_VERDICT : verdict.encode();
  }
}
