package io.sablewire.edge.log;

import com.google.common.primitives.Longs;
import com.google.protobuf.InvalidProtocolBufferException;
import io.sablewire.edge.replica.Directories;
import io.sablewire.edge.replica.ReplicaException;
import io.sablewire.store.proto.RootLogRpc.EntryId;
import io.sablewire.store.proto.RootLogRpc.StoredHeader;
import io.sablewire.store.proto.RootLogRpc.TermEntry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactionOptionsFIFO;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A member's storage in RocksDB: entries by position, and a header that each sync rewrites. Entries
 * outside the header's range are ignored, so nothing is deleted but the oldest files. One thread
 * writes, and any thread reads. RocksDB's library must be loaded.
 */
final class RocksLogStorage implements LogStorage, AutoCloseable {
  private static final byte[] HEADER_KEY = Longs.toByteArray(0);
  private static final int WRITE_BUFFER_BYTES = 4 << 20;
  private static final int WRITE_BUFFER_COUNT = 8;
  private static final int MAX_RECENT_BYTES = 8 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 150;

  private final Path directory;
  private final Options options;
  private final WriteOptions writeOptions = new WriteOptions().setSync(true);
  private final RocksDB database;
  // The fields below are guarded by this.
  private final StoredHeader.Builder header = StoredHeader.newBuilder();
  // Includes all entries after syncedPosition.
  private final NavigableMap<Long, TermEntry> recentEntries = new TreeMap<>();
  private long recentBytes;
  private long syncedPosition;
  private boolean isDirty;
  private boolean isClosed;
  // A failed read. The next sync throws it, before any decision that rests on it takes effect.
  private @Nullable ReplicaException failure;

  /** Opens or creates the storage, which retains about {@code retentionBytes} of entries. */
  RocksLogStorage(Path directory, long retentionBytes) {
    this.directory = directory;
    if (!Files.exists(directory.resolve("CURRENT"))) {
      Directories.deleteDirectory(directory);
    }
    try (CompactionOptionsFIFO retention = new CompactionOptionsFIFO()) {
      options =
          new Options()
              .setCreateIfMissing(true)
              .setCompactionStyle(CompactionStyle.FIFO)
              .setCompactionOptionsFIFO(retention.setMaxTableFilesSize(retentionBytes))
              .setTtl(0)
              .setCompressionType(CompressionType.NO_COMPRESSION)
              .setWriteBufferSize(WRITE_BUFFER_BYTES)
              .setMaxWriteBufferNumber(WRITE_BUFFER_COUNT)
              // A sync of overwritten blocks needs no commit of the file system's journal.
              .setRecycleLogFileNum(WRITE_BUFFER_COUNT)
              .setAvoidUnnecessaryBlockingIO(true)
              .setMaxLogFileSize(4 << 20)
              .setKeepLogFileNum(3)
              .setStatsDumpPeriodSec(0);
      database = RocksDB.open(options, directory.toString());
    } catch (RocksDBException e) {
      throw new ReplicaException("open directory=" + directory, e);
    }
    try {
      byte[] value = database.get(HEADER_KEY);
      header.mergeFrom(value == null ? new byte[0] : value);
    } catch (RocksDBException | InvalidProtocolBufferException e) {
      close();
      throw new ReplicaException("read the header in directory=" + directory, e);
    }
    syncedPosition = header.getEnd().getPosition();
  }

  @Override
  public synchronized long getPromisedTerm() {
    return header.getPromisedTerm();
  }

  @Override
  public synchronized void setPromisedTerm(long term) {
    header.setPromisedTerm(term);
    isDirty = true;
  }

  @Override
  public synchronized long getCommitPosition() {
    return header.getCommitPosition();
  }

  @Override
  public synchronized void setCommitPosition(long position) {
    header.setCommitPosition(position);
  }

  @Override
  public synchronized EntryId getEnd() {
    return header.getEnd();
  }

  @Override
  public synchronized EntryId findStart() {
    long firstPosition = header.getStart().getPosition() + 1;
    if (!isClosed && firstPosition <= syncedPosition && findEntry(firstPosition) == null) {
      try (RocksIterator iterator = database.newIterator()) {
        iterator.seek(Longs.toByteArray(firstPosition));
        iterator.status();
        long position = iterator.isValid() ? Longs.fromByteArray(iterator.key()) : Long.MAX_VALUE;
        if (position <= header.getCommitPosition()) {
          header.setStart(
              EntryIds.createId(position, TermEntry.parseFrom(iterator.value()).getTerm()));
        } else if (failure == null) {
          failure =
              new ReplicaException(
                  ReplicaException.Kind.CORRUPTION,
                  "Uncommitted entries are missing in directory=" + directory);
        }
      } catch (RocksDBException | InvalidProtocolBufferException e) {
        failure = new ReplicaException("find the first entry in directory=" + directory, e);
      }
    }
    return header.getStart();
  }

  @Override
  public synchronized @Nullable EntryId findId(long position) {
    if (position == header.getEnd().getPosition()) {
      return header.getEnd();
    }
    TermEntry entry = findEntry(position);
    if (entry != null) {
      return EntryIds.createId(position, entry.getTerm());
    }
    return position <= header.getEnd().getPosition() && position == findStart().getPosition()
        ? header.getStart()
        : null;
  }

  @Override
  public synchronized @Nullable TermEntry findEntry(long position) {
    if (isClosed
        || position <= header.getStart().getPosition()
        || position > header.getEnd().getPosition()) {
      return null;
    }
    TermEntry recent = recentEntries.get(position);
    if (recent != null) {
      return recent;
    }
    try {
      byte[] value = database.get(Longs.toByteArray(position));
      return value == null ? null : TermEntry.parseFrom(value);
    } catch (RocksDBException | InvalidProtocolBufferException e) {
      failure = new ReplicaException("read position=%d in %s".formatted(position, directory), e);
      return null;
    }
  }

  @Override
  public synchronized void appendEntry(TermEntry entry) {
    header.setEnd(EntryIds.createId(header.getEnd().getPosition() + 1, entry.getTerm()));
    recentEntries.put(header.getEnd().getPosition(), entry);
    recentBytes += estimateHeapBytes(entry);
    isDirty = true;
  }

  @Override
  public synchronized void truncateAfter(EntryId end) {
    while (!recentEntries.isEmpty() && recentEntries.lastKey() > end.getPosition()) {
      recentBytes -= estimateHeapBytes(recentEntries.pollLastEntry().getValue());
    }
    header.setEnd(end).setCommitPosition(Math.min(header.getCommitPosition(), end.getPosition()));
    syncedPosition = Math.min(syncedPosition, end.getPosition());
    isDirty = true;
  }

  @Override
  public synchronized void resetTo(EntryId start) {
    recentEntries.clear();
    recentBytes = 0;
    header.setStart(start).setEnd(start).setCommitPosition(start.getPosition());
    syncedPosition = start.getPosition();
    isDirty = true;
  }

  @Override
  public boolean sync() {
    try (WriteBatch batch = new WriteBatch()) {
      if (!tryCollectWrites(batch)) {
        return false;
      }
      database.write(writeOptions, batch);
    } catch (RocksDBException e) {
      throw new ReplicaException("write to directory=" + directory, e);
    }
    markSynced();
    return true;
  }

  private synchronized boolean tryCollectWrites(WriteBatch batch) throws RocksDBException {
    if (failure != null) {
      throw failure;
    }
    if (isDirty) {
      batch.put(HEADER_KEY, header.build().toByteArray());
      for (Map.Entry<Long, TermEntry> entry :
          recentEntries.tailMap(syncedPosition, false).entrySet()) {
        batch.put(Longs.toByteArray(entry.getKey()), entry.getValue().toByteArray());
      }
    }
    return isDirty;
  }

  private synchronized void markSynced() {
    isDirty = false;
    syncedPosition = header.getEnd().getPosition();
    while (recentBytes > MAX_RECENT_BYTES) {
      recentBytes -= estimateHeapBytes(recentEntries.pollFirstEntry().getValue());
    }
  }

  private static int estimateHeapBytes(TermEntry entry) {
    return entry.getFrame().size() + ENTRY_OVERHEAD_BYTES;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    database.close();
    writeOptions.close();
    options.close();
  }
}
