package io.sablewire.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Shared memory in which each root records when it had a committed frame. */
final class ArrivalTimes {
  static final int ROOT_COUNT = 3;
  private static final int MAX_FRAME_COUNT = 1 << 22;
  private static final int HEADER_BYTES = 8;
  private final ByteBuffer memory;

  ArrivalTimes(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      memory =
          channel.map(
              FileChannel.MapMode.READ_WRITE, 0, HEADER_BYTES + 8L * ROOT_COUNT * MAX_FRAME_COUNT);
    }
  }

  /** System.nanoTime is machine-wide on Linux. A replay keeps the first time. */
  void recordFrame(int rootIndex, long frameIndex) {
    if (getNanos(rootIndex, frameIndex) == Long.MAX_VALUE) {
      memory.putLong(computeOffset(rootIndex, frameIndex), System.nanoTime());
    }
  }

  /** Returns Long.MAX_VALUE if the root lacks the frame. */
  long getNanos(int rootIndex, long frameIndex) {
    long nanos = memory.getLong(computeOffset(rootIndex, frameIndex));
    return nanos == 0 ? Long.MAX_VALUE : nanos;
  }

  private static int computeOffset(int rootIndex, long frameIndex) {
    return Math.toIntExact(HEADER_BYTES + 8 * (frameIndex * ROOT_COUNT + rootIndex));
  }

  void setLeaderIndex(int rootIndex) {
    memory.putInt(0, rootIndex + 1);
  }

  /** Returns -1 before the first election. */
  int getLeaderIndex() {
    return memory.getInt(0) - 1;
  }
}
