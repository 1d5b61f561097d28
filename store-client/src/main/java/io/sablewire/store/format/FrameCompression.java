package io.sablewire.store.format;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/**
 * Zstandard with pooled contexts. In a virtual machine, creating a context costs more than a small
 * frame does (journal/relay-verdicts.md). Thread-safe.
 */
final class FrameCompression {
  private static final int LEVEL = 1;
  private static final int MAX_IDLE_CONTEXTS = 4;
  private static final Queue<ZstdCompressCtx> COMPRESSORS =
      new ArrayBlockingQueue<>(MAX_IDLE_CONTEXTS);
  private static final Queue<ZstdDecompressCtx> DECOMPRESSORS =
      new ArrayBlockingQueue<>(MAX_IDLE_CONTEXTS);

  private FrameCompression() {}

  static byte[] compress(byte[] payload) {
    ZstdCompressCtx idle = COMPRESSORS.poll();
    ZstdCompressCtx context = idle != null ? idle : new ZstdCompressCtx().setLevel(LEVEL);
    try {
      return context.compress(payload);
    } finally {
      if (!COMPRESSORS.offer(context)) {
        context.close();
      }
    }
  }

  /**
   * Decompresses {@code source} from {@code offset} to its end, and returns the result's length.
   */
  static int decompress(byte[] source, int offset, byte[] target) {
    ZstdDecompressCtx idle = DECOMPRESSORS.poll();
    ZstdDecompressCtx context = idle != null ? idle : new ZstdDecompressCtx();
    try {
      return context.decompressByteArray(
          target, 0, target.length, source, offset, source.length - offset);
    } finally {
      if (!DECOMPRESSORS.offer(context)) {
        context.close();
      }
    }
  }
}
