package io.sablewire.failover.agent;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that holds disk space for the steps of a failover: saving the record, creating a slot and
 * restarting the server. Other writers take whatever is free, so it is released in parts, each just
 * before a step. Not thread-safe.
 */
record DiskReserve(Path file) {
  private static final int RESERVE_BYTES = 32 << 20;
  private static final int PART_BYTES = 2 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(DiskReserve.class);

  /** Frees one part if less than half as much is free. */
  void releaseIfFull() {
    long size = file.toFile().length();
    if (size > 0 && readFreeBytes() < PART_BYTES / 2) {
      try (FileChannel channel = FileChannel.open(file, WRITE)) {
        // Some file systems reuse freed blocks only after a flush.
        channel.truncate(Math.max(0, size - PART_BYTES)).force(true);
        LOG.warn("The disk is full: reduced file={} to bytes={}", file, channel.size());
      } catch (IOException e) {
        LOG.warn("Cannot truncate file={}: {}", file, e.toString());
      }
    }
  }

  /** Restores the full size, as far as that does not make the disk count as full. */
  void refillReserve() {
    try {
      while (file.toFile().length() < RESERVE_BYTES
          && readFreeBytes() > 2 * DiskProbe.MIN_FREE_BYTES) {
        // A compressing file system would allocate nothing for zeros.
        byte[] part = new byte[PART_BYTES];
        ThreadLocalRandom.current().nextBytes(part);
        Files.write(file, part, CREATE, APPEND);
      }
    } catch (IOException _) {
      // The next call continues.
    }
  }

  private long readFreeBytes() {
    return file.resolveSibling("").toFile().getUsableSpace();
  }
}
