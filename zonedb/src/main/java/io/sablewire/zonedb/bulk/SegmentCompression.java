package io.sablewire.zonedb.bulk;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/**
 * Stores the names of a {@link Segment} as a Zstandard frame, if that is shorter. Plain names start
 * with 0, the first key's shared length, and a frame does not. Thread-safe.
 */
final class SegmentCompression {
  private static final int MAX_IDLE_CONTEXTS = 16;

  // Creating a context takes as long as using it once.
  private static final Queue<ZstdCompressCtx> COMPRESSORS =
      new ArrayBlockingQueue<>(MAX_IDLE_CONTEXTS);
  private static final Queue<ZstdDecompressCtx> DECOMPRESSORS =
      new ArrayBlockingQueue<>(MAX_IDLE_CONTEXTS);

  private SegmentCompression() {}

  /** Returns the stored form of the first {@code length} bytes of {@code plain}. */
  static byte[] compressNames(byte[] plain, int length) {
    ZstdCompressCtx idle = COMPRESSORS.poll();
    ZstdCompressCtx context = idle != null ? idle : new ZstdCompressCtx().setLevel(1);
    try {
      byte[] frame = new byte[(int) Zstd.compressBound(length)];
      int frameLength = context.compressByteArray(frame, 0, frame.length, plain, 0, length);
      return frameLength < length
          ? Arrays.copyOf(frame, frameLength)
          : Arrays.copyOf(plain, length);
    } finally {
      if (!COMPRESSORS.offer(context)) {
        context.close();
      }
    }
  }

  static byte[] decompressNames(byte[] stored) {
    if (stored.length == 0 || stored[0] == 0) {
      return stored;
    }
    ZstdDecompressCtx idle = DECOMPRESSORS.poll();
    ZstdDecompressCtx context = idle != null ? idle : new ZstdDecompressCtx();
    try {
      return context.decompress(stored, Math.toIntExact(Zstd.getFrameContentSize(stored)));
    } finally {
      if (!DECOMPRESSORS.offer(context)) {
        context.close();
      }
    }
  }
}
