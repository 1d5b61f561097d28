package io.sablewire.edge.transfer;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A large file that is written within the {@link DiskReserve}. It is flushed in the background as
 * it grows, because one large fsync would delay all others on the disk. The writer waits for a
 * flush that falls behind, so that the next one is no larger (journal/disk-stalls.md). Not
 * thread-safe.
 */
final class BulkFile implements DownloadTarget {
  private static final int MIN_FLUSH_BYTES = 1 << 20;
  private static final int MAX_FLUSH_BYTES = 8 << 20;

  /** On a disk with slow flushes, each one is larger, to reach 250 MB/s. */
  private static final int NANOS_PER_FLUSHED_BYTE = 4;

  private static final long MAX_DELAY_NANOS = Duration.ofMillis(20).toNanos();

  final Path path;
  final FileChannel channel;

  private final DiskReserve reserve;
  private Future<?> flush = CompletableFuture.completedFuture(true);
  private long writtenBytes;
  private long nextCheckBytes;
  private long flushBytes = MIN_FLUSH_BYTES;

  // Written by one flush at a time, and read after it.
  private long minFlushNanos = Long.MAX_VALUE;

  BulkFile(Path path, DiskReserve reserve) throws IOException {
    this.path = path;
    this.reserve = reserve;
    channel = FileChannel.open(path, CREATE, READ, WRITE);
  }

  @Override
  public void writeBytes(long offset, ByteBuffer bytes) throws IOException {
    if (writtenBytes >= nextCheckBytes) {
      nextCheckBytes = writtenBytes + flushBytes;
      reserve.checkSpace(bytes.remaining());
      if (writtenBytes > 0) {
        awaitFlush();
        if (minFlushNanos != Long.MAX_VALUE) {
          flushBytes =
              Math.clamp(minFlushNanos / NANOS_PER_FLUSHED_BYTE, MIN_FLUSH_BYTES, MAX_FLUSH_BYTES);
        }
        startFlush();
      }
    }
    writtenBytes += bytes.remaining();
    for (long position = offset; bytes.hasRemaining(); ) {
      position += channel.write(bytes, position);
    }
  }

  @Override
  public byte[] readBytes(long offset, int length) throws IOException {
    return new ChannelReader(channel).readBytes(offset, length);
  }

  @Override
  public @Nullable SliceReader tryOpenReader() throws IOException {
    return SliceReader.tryOpenFile(path);
  }

  private void startFlush() {
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              long startNanos = System.nanoTime();
              channel.force(false);
              long flushNanos = System.nanoTime() - startNanos;
              minFlushNanos = Math.min(minFlushNanos, flushNanos);
              // A flush that is slower than the fastest one shares the disk, so the next one
              // yields.
              Thread.sleep(Duration.ofNanos(Math.min(MAX_DELAY_NANOS, flushNanos - minFlushNanos)));
              return true;
            });
    flush = task;
    Thread.ofPlatform().name("bulk-flush").daemon().start(task);
  }

  /** Makes all bytes durable. */
  void syncFile() throws IOException {
    awaitFlush();
    channel.force(true);
  }

  /** Returns a stream that writes from offset 0. */
  OutputStream openStream() {
    return openStream(_ -> {});
  }

  /** {@code lengthListener} receives the stream's length after each write. */
  OutputStream openStream(LongConsumer lengthListener) {
    return new OutputStream() {
      private long position;

      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        writeBytes(position, ByteBuffer.wrap(bytes, offset, length));
        position += length;
        lengthListener.accept(position);
      }
    };
  }

  /** Throws if a background flush has failed, which a later fsync would not report again. */
  private void awaitFlush() throws IOException {
    try {
      Uninterruptibles.getUninterruptibly(flush);
    } catch (ExecutionException e) {
      throw new IOException("Cannot flush path=%s: %s".formatted(path, e.getCause()), e);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
