package io.sablewire.edge.replica;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.sablewire.store.format.FormatException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest frames and their verdicts, by position, from which children stream. Frames are
 * immutable, so the cache may have gaps and may be lost. Frames are in memory from their arrival
 * until shortly after they are stored. One thread stores; any thread publishes and reads.
 */
public final class FrameCache implements FrameSink, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FrameCache.class);
  private static final long MAX_RECENT_BYTES = 4 << 20;

  private final Path directory;
  private final RocksSettings settings;
  private final ReadOptions readOptions;
  // The write lock guards opening and closing only.
  private final ReadWriteLock databaseLock = new ReentrantReadWriteLock();
  private @Nullable RocksDB database;
  private boolean isDiskFull;
  // The fields below are guarded by this.
  private final NavigableMap<Long, GuardedFrame> recentFrames = new TreeMap<>();
  private long recentBytes;
  private long endPosition;

  public FrameCache(Path directory, RocksSettings settings) {
    this.directory = directory;
    this.settings = settings;
    readOptions = new ReadOptions().setFillCache(false);
  }

  /** Opens the cache if it is closed, and empties it if it is corrupt. */
  public void ensureOpen() {
    if (database != null) {
      return;
    }
    databaseLock.writeLock().lock();
    try {
      if (!Files.exists(directory.resolve("CURRENT"))) {
        Directories.deleteDirectory(directory);
      }
      database = RocksDB.open(settings.frames, directory.toString());
    } catch (RocksDBException e) {
      throw handleFailure(e);
    } finally {
      databaseLock.writeLock().unlock();
    }
  }

  /** Offers the frames that follow {@code position} to readers, before they are stored. */
  public synchronized void publishFrames(long position, List<GuardedFrame> frames) {
    long knownCount = Math.clamp(endPosition - position, 0, frames.size());
    for (int i = (int) knownCount; i < frames.size(); i++) {
      endPosition = position + i + 1;
      recentFrames.put(endPosition, frames.get(i));
      recentBytes += frames.get(i).bytes().length;
    }
    if (knownCount < frames.size()) {
      notifyAll();
    }
  }

  /** Publishes and stores the frames that follow {@code position}. A full disk leaves a gap. */
  @Override
  public void appendFrames(long position, List<GuardedFrame> frames) {
    publishFrames(position, frames);
    try (WriteBatch writes = new WriteBatch()) {
      for (int i = 0; i < frames.size(); i++) {
        writes.put(encodeKey(position + i + 1), encodeValue(frames.get(i)));
      }
      requireNonNull(database).write(settings.frameWrite, writes);
      isDiskFull = false;
    } catch (RocksDBException e) {
      ReplicaException failure = handleFailure(e);
      if (failure.getKind() != ReplicaException.Kind.DISK_FULL) {
        throw failure;
      }
      if (!isDiskFull) {
        LOG.error("Keeping only the newest frames, in memory: {}", failure.getMessage());
      }
      isDiskFull = true;
    }
    evictFrames(position + frames.size());
  }

  private synchronized void evictFrames(long storedPosition) {
    while (recentBytes > MAX_RECENT_BYTES && recentFrames.firstKey() <= storedPosition) {
      recentBytes -= recentFrames.pollFirstEntry().getValue().bytes().length;
    }
  }

  private ReplicaException handleFailure(RocksDBException cause) {
    ReplicaException failure = new ReplicaException("use the frame cache " + directory, cause);
    if (failure.getKind() != ReplicaException.Kind.CORRUPTION) {
      return failure;
    }
    close();
    Directories.deleteDirectory(directory);
    return new ReplicaException(ReplicaException.Kind.OTHER, failure.getMessage() + "; emptied it");
  }

  /** Deletes all frames and closes the cache. */
  public void deleteFrames() {
    close();
    Directories.deleteDirectory(directory);
    synchronized (this) {
      recentFrames.clear();
      recentBytes = 0;
      endPosition = 0;
    }
  }

  /** Waits until a frame after {@code position} was published, and returns the newest position. */
  public synchronized long awaitFrames(long position, Duration timeout)
      throws InterruptedException {
    if (endPosition <= position) {
      TimeUnit.NANOSECONDS.timedWait(this, timeout.toNanos());
    }
    return endPosition;
  }

  /** Returns the frame that advances the log to {@code position}, or null if it is not retained. */
  public byte @Nullable [] findFrame(long position) {
    GuardedFrame frame = findGuardedFrame(position);
    return frame == null ? null : frame.bytes();
  }

  /** Like {@link #findFrame}, with the verdict. */
  public @Nullable GuardedFrame findGuardedFrame(long position) {
    synchronized (this) {
      GuardedFrame frame = recentFrames.get(position);
      if (frame != null) {
        return frame;
      }
    }
    databaseLock.readLock().lock();
    try {
      return database == null ? null : readFrame(database, position);
    } catch (RocksDBException | FormatException e) {
      LOG.warn("Cannot read the cached frame at position={}: {}", position, e.getMessage());
      return null;
    } finally {
      databaseLock.readLock().unlock();
    }
  }

  private @Nullable GuardedFrame readFrame(RocksDB open, long position) throws RocksDBException {
    byte[] value = open.get(readOptions, encodeKey(position));
    if (value == null) {
      // Releases without verdicts stored the frame alone, under a shorter key.
      byte[] frame = open.get(readOptions, Longs.toByteArray(position));
      return frame == null ? null : GuardedFrame.decode(position, frame, new byte[0]);
    }
    int frameEnd =
        Math.clamp(Integer.BYTES + ByteBuffer.wrap(value).getInt(), Integer.BYTES, value.length);
    return GuardedFrame.decode(
        position,
        Arrays.copyOfRange(value, Integer.BYTES, frameEnd),
        Arrays.copyOfRange(value, frameEnd, value.length));
  }

  private static byte[] encodeKey(long position) {
    return ByteBuffer.allocate(Long.BYTES + 1).putLong(position).array();
  }

  private static byte[] encodeValue(GuardedFrame frame) {
    byte[] verdict = frame.encodeVerdict();
    ByteBuffer value = ByteBuffer.allocate(Integer.BYTES + frame.bytes().length + verdict.length);
    return value.putInt(frame.bytes().length).put(frame.bytes()).put(verdict).array();
  }

  /** Returns whether a frame after {@code position} is stored. Only the storing thread calls it. */
  boolean hasFrameAfter(long position) {
    try (RocksIterator iterator = requireNonNull(database).newIterator(readOptions)) {
      iterator.seek(Longs.toByteArray(position + 1));
      iterator.status();
      return iterator.isValid();
    } catch (RocksDBException e) {
      throw handleFailure(e);
    }
  }

  @Override
  public void close() {
    databaseLock.writeLock().lock();
    try {
      if (database != null) {
        database.close();
        database = null;
      }
    } finally {
      databaseLock.writeLock().unlock();
    }
  }
}
