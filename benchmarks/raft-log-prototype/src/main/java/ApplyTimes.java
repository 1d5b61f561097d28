import static java.nio.file.StandardOpenOption.*;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Shared memory in which each replica records when it applied an entry, at no messaging cost. */
final class ApplyTimes {
  static final int ENTRY_BYTES = 200;
  static final int REPLICA_COUNT = 3;
  private static final int MAX_ENTRY_COUNT = 1 << 20;
  private final ByteBuffer memory;

  ApplyTimes(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, 8L * REPLICA_COUNT * MAX_ENTRY_COUNT);
    }
  }

  /**
   * Each entry starts with its sequence number, from 1. System.nanoTime is machine-wide on Linux.
   */
  void recordEntries(int replicaIndex, ByteBuffer entries) {
    for (int offset = entries.position(); offset < entries.limit(); offset += ENTRY_BYTES) {
      memory.putLong(
          8 * (entries.getInt(offset) * REPLICA_COUNT + replicaIndex), System.nanoTime());
    }
  }

  /** Returns the time of the slowest replica, or Long.MAX_VALUE if one lacks the entry. */
  long getLastApplyNanos(int sequence) {
    long lastNanos = 0;
    for (int i = 0; i < REPLICA_COUNT; i++) {
      long nanos = memory.getLong(8 * (sequence * REPLICA_COUNT + i));
      lastNanos = Math.max(lastNanos, nanos == 0 ? Long.MAX_VALUE : nanos);
    }
    return lastNanos;
  }

  void setLeaderPort(int port) {
    memory.putInt(0, port);
  }

  int getLeaderPort() {
    return memory.getInt(0);
  }
}
