package io.sablewire.edge.replica;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Partitions;
import io.sablewire.runtime.UsageException;
import io.sablewire.store.format.LogIdentity;
import io.sablewire.store.format.UnfilledPartitions;
import io.sablewire.store.proto.StoreRpc.AppliedPosition;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One open RocksDB replica. One thread commits; any thread reads through snapshots. */
public final class Replica implements AutoCloseable {
  /** The version of the layout in {@link ReplicaKeys}. */
  static final int PLAIN_FORMAT_VERSION = 1;

  /** The version while the replica has pointers, which a release without images would ignore. */
  static final int FORMAT_VERSION = 2;

  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final int HEADER_BYTES = 16;
  private static final int TYPICAL_DOMAIN_KEY_BYTES = 20;

  private static final long MIN_FLUSH_SPACE_BYTES = 64 << 20;

  final RocksDB database;
  final ColumnFamilyHandle builds;

  /** Differs for each opening, because only then are table file names never reused. */
  final String instanceId = UUID.randomUUID().toString();

  final RocksSettings settings;
  final RecentBatches recentBatches;
  final PointerLoader pointerLoader;
  final ImageTracker imageTracker;

  /**
   * A commit that failed, or that a flush or a checkpoint divided, may have written batches up to
   * this position.
   */
  volatile long failedPosition;

  private final Path directory;
  private final List<ColumnFamilyHandle> handles = new ArrayList<>();
  // One party for each snapshot that is not released, and one for close().
  private final Phaser openSnapshots = new Phaser(1);
  private final AtomicBoolean isCompacting = new AtomicBoolean();
  private final FlushSchedule flushSchedule;
  private volatile ReplicaSnapshot current;
  private volatile boolean isClosing;
  private volatile @Nullable ReplicaException corruption;

  /** Opens or creates the replica in {@code directory}. */
  Replica(Path directory, RocksSettings settings, ImageDirectory images) {
    this.directory = directory;
    this.settings = settings;
    if (!Files.exists(directory.resolve("CURRENT"))) {
      Directories.deleteDirectory(directory);
    }
    try {
      database =
          RocksDB.open(
              settings.database,
              directory.toString(),
              List.of(
                  new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, settings.keys),
                  new ColumnFamilyDescriptor("builds".getBytes(UTF_8), settings.builds)),
              handles);
    } catch (RocksDBException e) {
      throw new ReplicaException("open directory=" + directory, e);
    }
    builds = handles.get(1);
    pointerLoader = new PointerLoader(database, images);
    try {
      LogCursor cursor = readCursor(directory);
      Bytes splitCommitEnd = readOwnRecord(ReplicaKeys.SPLIT_COMMIT_END);
      failedPosition = splitCommitEnd == null ? 0 : Longs.fromByteArray(splitCommitEnd.array());
      BitSet unfilled =
          UnfilledPartitions.decodeValue(readOwnRecord(UnfilledPartitions.KEY.array()));
      LogIdentity log = LogIdentity.decode(readOwnRecord(LogIdentity.KEY.array()));
      current =
          createSnapshot(
              new ReplicaSnapshot.Header(log, cursor, unfilled, cursor.position()), null);
    } catch (RuntimeException e) {
      closeDatabase();
      throw e;
    }
    imageTracker = new ImageTracker(current.images);
    flushSchedule =
        new FlushSchedule(
            System.nanoTime(), current.getSequenceNumber(), this::countMemtableEntries);
    recentBatches = new RecentBatches(settings.queryCacheBytes / 4, getCursor().position());
  }

  private @Nullable Bytes readOwnRecord(byte[] key) {
    try {
      byte[] value = database.get(key);
      return value == null ? null : Bytes.wrap(value);
    } catch (RocksDBException e) {
      throw new ReplicaException("read the replica header", e);
    }
  }

  private LogCursor readCursor(Path directory) {
    Bytes value = readOwnRecord(ReplicaKeys.HEADER);
    if (value == null) {
      return LogCursor.START;
    }
    ByteBuffer header = ByteBuffer.wrap(value.array());
    int formatVersion = header.getInt();
    if (formatVersion != FORMAT_VERSION && formatVersion != PLAIN_FORMAT_VERSION) {
      throw new UsageException(
          "Replica directory=%s has formatVersion=%d, but this program supports %d: run a matching"
              + " release, or empty the directory to bootstrap again",
          directory, formatVersion, FORMAT_VERSION);
    }
    return new LogCursor(header.getLong(), header.getInt());
  }

  public LogCursor getCursor() {
    return current.getCursor();
  }

  AppliedPosition getAppliedPosition() {
    ReplicaSnapshot.Header header = current.header;
    return AppliedPosition.newBuilder()
        .setLogId(header.log().logId())
        .setPosition(header.cursor().position())
        .setFrameChecksum(header.cursor().frameChecksum())
        .build();
  }

  long getInitialSequence() {
    return current.header.log().initialSequence();
  }

  long getLogId() {
    return current.getLogId();
  }

  /** Makes this empty replica the unfilled store of the log {@code logId}, at {@code cursor}. */
  void beginLog(long logId, LogCursor cursor) {
    BitSet unfilled = new BitSet();
    unfilled.set(0, Partitions.COUNT);
    try (ReplicaWrites writes = new ReplicaWrites()) {
      commitBatch(
          writes,
          new ReplicaSnapshot.Header(
              new LogIdentity(logId, logId), cursor, unfilled, cursor.position()));
    }
    flushMemtables(true);
  }

  boolean isFilled() {
    return current.header.unfilledPartitions().isEmpty();
  }

  /** Returns the newest snapshot, which the caller closes; null once the replica is closing. */
  public @Nullable ReplicaSnapshot tryOpenSnapshot() {
    while (!isClosing) {
      ReplicaSnapshot snapshot = current;
      if (snapshot.tryRetain()) {
        return snapshot;
      }
    }
    return null;
  }

  /** Returns the newest snapshot without a reference. Only the writing thread may use it. */
  ReplicaSnapshot getWriterSnapshot() {
    return current;
  }

  /** Must precede the writes of a commit up to {@code endPosition} that are not atomic. */
  void beginSplitCommit(long endPosition) {
    try (ReplicaWrites writes = new ReplicaWrites()) {
      writes.addPut(
          ReplicaKeys.SPLIT_COMMIT_END, Longs.toByteArray(Math.max(endPosition, failedPosition)));
      writeBatch(writes);
    }
  }

  /** Writes {@code writes}, which readers see after the next commit. Calls may be concurrent. */
  void writeBatch(ReplicaWrites writes) {
    WriteBatch batch = writes.batch;
    try {
      database.write(
          batch.hasDeleteRange() ? settings.rangeDeleteWrite : settings.replicaWrite, batch);
    } catch (RocksDBException e) {
      throw recordFailure("write after position=" + getCursor().position(), e);
    }
  }

  /** Writes {@code writes} atomically with {@code cursor}, and publishes the result to readers. */
  void commitBatch(ReplicaWrites writes, ReplicaSnapshot.Header next) {
    LogCursor cursor = next.cursor();
    BitSet unfilled = next.unfilledPartitions();
    if (!unfilled.equals(current.header.unfilledPartitions())) {
      if (unfilled.isEmpty()) {
        writes.addDelete(UnfilledPartitions.KEY.array());
      } else {
        writes.addPut(UnfilledPartitions.KEY.array(), unfilled.toByteArray());
      }
    }
    if (!next.log().equals(current.header.log())) {
      writes.addPut(LogIdentity.KEY.array(), next.log().encode());
    }
    ByteBuffer header =
        ByteBuffer.allocate(HEADER_BYTES)
            .putInt(pointerLoader.mayHavePointers() ? FORMAT_VERSION : PLAIN_FORMAT_VERSION);
    writes.addPut(
        ReplicaKeys.HEADER,
        header.putLong(cursor.position()).putInt(cursor.frameChecksum()).array());
    writeBatch(writes);
    publishSnapshot(next);
    if (flushSchedule.tryStartFlush(System.nanoTime(), current.getSequenceNumber())) {
      var _ = tryFlush(false);
    }
  }

  /** A flush that fails stops all writes, although the memtables still have room. */
  boolean tryFlush(boolean waits) {
    return directory.toFile().getUsableSpace() > MIN_FLUSH_SPACE_BYTES && flushMemtables(waits);
  }

  /** Publishes what a failed commit has written, which is all or nothing of each domain. */
  void refreshSnapshot() {
    publishSnapshot(current.header);
  }

  private void publishSnapshot(ReplicaSnapshot.Header header) {
    ReplicaSnapshot previous = current;
    ReplicaSnapshot next = createSnapshot(header, previous.queryCache);
    if (next.images.equals(previous.images)) {
      current = next;
    } else {
      imageTracker.switchImages(previous, next.images, () -> current = next);
    }
    previous.close();
  }

  private long countMemtableEntries() {
    try {
      long entryCount = 0;
      for (ColumnFamilyHandle family : handles) {
        entryCount += database.getLongProperty(family, "rocksdb.num-entries-active-mem-table");
      }
      return entryCount;
    } catch (RocksDBException e) {
      throw recordFailure("count the memtables' entries", e);
    }
  }

  private boolean flushMemtables(boolean waits) {
    // Without allowWriteStall, the call would block until compaction has caught up.
    try (FlushOptions options =
        new FlushOptions().setWaitForFlush(waits).setAllowWriteStall(true)) {
      database.flush(options, handles);
      return true;
    } catch (RocksDBException e) {
      LOG.warn("{}", recordFailure("flush the replica", e).getMessage());
      return false;
    }
  }

  /** Older snapshots keep a filter that is replaced, because the new one lacks deleted domains. */
  private ReplicaSnapshot createSnapshot(
      ReplicaSnapshot.Header header, @Nullable QueryCache cache) {
    ZoneImages images;
    try {
      images = pointerLoader.loadImages();
    } catch (RocksDBException e) {
      throw recordFailure("read the image pointers", e);
    }
    openSnapshots.register();
    if (cache != null && !cache.domains().isFull()) {
      return new ReplicaSnapshot(this, header, cache, images);
    }
    long domainCount =
        cache == null ? estimateStoredDomainCount() : cache.domains().estimateDomainCount();
    DomainFilter replacement =
        new DomainFilter(
            Math.max(settings.minDomainFilterCapacity, 2 * domainCount), settings.queryCacheBytes);
    QueryCache next =
        cache == null
            ? new QueryCache(
                new ValueCache(settings.queryCacheBytes),
                new NameTables(settings.queryCacheBytes / 2),
                replacement,
                new TombstoneRuns(
                    ReplicaSnapshot.SHORT_SEEK_LIMIT, ReplicaSnapshot.LONG_SEEK_LIMIT))
            : new QueryCache(cache.values(), cache.tables(), replacement, cache.tombstones());
    ReplicaSnapshot snapshot = new ReplicaSnapshot(this, header, next, images);
    checkState(snapshot.tryRetain());
    replacement.startLoading(snapshot);
    return snapshot;
  }

  /** A low estimate only costs a second scan for the domain filter. */
  private long estimateStoredDomainCount() {
    try (Slice from = new Slice(EdgeKeys.ALL_DOMAIN_KEYS.from().array());
        Slice to = new Slice(EdgeKeys.ALL_DOMAIN_KEYS.to().array())) {
      return database
              .getApproximateSizes(
                  List.of(new Range(from, to)), SizeApproximationFlag.INCLUDE_FILES)[0]
          / TYPICAL_DOMAIN_KEY_BYTES;
    }
  }

  void handleSnapshotRelease() {
    openSnapshots.arriveAndDeregister();
  }

  boolean isClosing() {
    return isClosing;
  }

  /** Wraps a failure, and remembers it if it shows corruption. */
  ReplicaException recordFailure(String operation, Exception cause) {
    ReplicaException failure = new ReplicaException(operation, cause);
    if (failure.getKind() == ReplicaException.Kind.CORRUPTION) {
      corruption = failure;
    }
    return failure;
  }

  void markCorrupt(String reason) {
    corruption = new ReplicaException(ReplicaException.Kind.CORRUPTION, reason);
  }

  @Nullable ReplicaException getCorruption() {
    return corruption;
  }

  /** Reads every block of every table file and checks its checksum. */
  public void verifyChecksums() {
    try {
      database.verifyChecksum();
    } catch (RocksDBException e) {
      throw recordFailure("verify the table files", e);
    }
  }

  /** Removes the tombstones of {@code range} in the background, unless such a job is running. */
  void startCompaction(KeyRange range) {
    if (isCompacting.compareAndSet(false, true)) {
      openSnapshots.register();
      Thread.ofPlatform().name("range-compaction").daemon().start(() -> compactRange(range));
    }
  }

  private void compactRange(KeyRange range) {
    try {
      database.compactRange(range.from().array(), range.to().array());
    } catch (RocksDBException e) {
      LOG.warn("{}", recordFailure("compact range=" + range, e).getMessage());
    } finally {
      isCompacting.set(false);
      openSnapshots.arriveAndDeregister();
    }
  }

  /** Waits for the readers, whose scans now fail, and closes the database. */
  @Override
  public void close() {
    isClosing = true;
    // RocksDB's own flush at shutdown can be cancelled if it queues behind another.
    flushMemtables(true);
    database.cancelAllBackgroundWork(false);
    imageTracker.releaseAllPins();
    current.close();
    openSnapshots.arriveAndAwaitAdvance();
    closeDatabase();
  }

  private void closeDatabase() {
    handles.forEach(ColumnFamilyHandle::close);
    database.close();
  }
}
