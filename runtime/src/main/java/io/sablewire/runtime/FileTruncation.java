package io.sablewire.runtime;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.time.Duration;

/**
 * Frees a large file in steps. Where the file system discards freed blocks, deleting it at once
 * blocks every flush on that disk (journal/disk-stalls.md).
 */
public final class FileTruncation {
  private static final int STEP_BYTES = 1 << 20;

  private FileTruncation() {}

  public static void truncateGradually(FileChannel file, long bytesPerSecond)
      throws IOException, InterruptedException {
    Duration delay = Duration.ofSeconds(STEP_BYTES).dividedBy(bytesPerSecond);
    for (long size = file.size(); size > 0; size -= STEP_BYTES) {
      file.truncate(Math.max(0, size - STEP_BYTES));
      Thread.sleep(delay);
    }
  }
}
