package io.sablewire.edge.replica;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.edge.replica.ReplicaSnapshot.SeekResult;
import io.sablewire.edge.replica.ReplicaSnapshot.Visitor;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/**
 * The physical keys of one RocksDB snapshot, without the names in images. Failed reads throw {@link
 * ReplicaException}. Thread-safe until {@link #close}.
 */
final class StoredKeys implements AutoCloseable {
  final long sequenceNumber;
  private final Replica replica;
  private final Snapshot snapshot;
  private final ReadOptions readOptions;

  StoredKeys(Replica replica) {
    this.replica = replica;
    snapshot = replica.database.getSnapshot();
    sequenceNumber = snapshot.getSequenceNumber();
    readOptions = new ReadOptions().setSnapshot(snapshot);
  }

  byte @Nullable [] getValue(byte[] key) {
    try {
      return replica.database.get(readOptions, key);
    } catch (RocksDBException e) {
      throw replica.recordFailure("read a key", e);
    }
  }

  /** Seeks the first key or, given the start of {@code range} as {@code lowerBound}, the last. */
  SeekResult seekKey(KeyRange range, long limit, @Nullable Slice lowerBound) {
    if (!range.contains(range.from())) {
      return new SeekResult(true, null);
    }
    try (Slice end = new Slice(range.to().array());
        ReadOptions options = createRangeOptions(end).setMaxSkippableInternalKeys(limit);
        RocksIterator iterator =
            replica.database.newIterator(
                lowerBound == null ? options : options.setIterateLowerBound(lowerBound))) {
      if (lowerBound == null) {
        iterator.seek(range.from().array());
      } else {
        iterator.seekToLast();
      }
      iterator.status();
      Bytes key = iterator.isValid() ? Bytes.wrap(iterator.key()) : null;
      return new SeekResult(true, key != null && range.contains(key) ? key : null);
    } catch (RocksDBException e) {
      if (e.getStatus().getCode() == org.rocksdb.Status.Code.Incomplete) {
        return new SeekResult(false, null);
      }
      throw replica.recordFailure("seek in range=" + range, e);
    }
  }

  Bytes scanRange(@Nullable ColumnFamilyHandle family, KeyRange range, Visitor visitor) {
    return scanKeys(family, range, 0, false, visitor);
  }

  /**
   * Visits physical keys, and skips at most {@code seekLimit} tombstones in a row, unless it is 0.
   *
   * @param fillsCache false for long scans, which would evict the working set of DNS queries
   */
  Bytes scanKeys(
      @Nullable ColumnFamilyHandle family,
      KeyRange range,
      long seekLimit,
      boolean fillsCache,
      Visitor visitor) {
    if (!range.contains(range.from())) {
      return range.to();
    }
    byte[] lastKey = null;
    try (Slice end = new Slice(range.to().array());
        ReadOptions options =
            createRangeOptions(end)
                .setFillCache(fillsCache)
                .setMaxSkippableInternalKeys(seekLimit);
        RocksIterator iterator =
            family == null
                ? replica.database.newIterator(options)
                : replica.database.newIterator(family, options)) {
      boolean isContinuing = true;
      for (iterator.seek(range.from().array()); iterator.isValid(); iterator.next()) {
        checkNotClosing();
        if (!isContinuing) {
          return Bytes.wrap(iterator.key());
        }
        lastKey = iterator.key();
        isContinuing = visitor.visitEntry(lastKey, iterator.value());
      }
      iterator.status();
      return range.to();
    } catch (RocksDBException e) {
      if (seekLimit > 0 && e.getStatus().getCode() == org.rocksdb.Status.Code.Incomplete) {
        return lastKey == null ? range.from() : Bytes.wrap(lastKey).getSuccessor();
      }
      throw replica.recordFailure("scan range=" + range, e);
    }
  }

  <T> T parseValue(Parser<T> parser, byte[] value) {
    try {
      return parser.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw replica.recordFailure("parse a stored value", e);
    }
  }

  void checkNotClosing() {
    if (replica.isClosing()) {
      throw new ReplicaException(ReplicaException.Kind.OTHER, "The replica is closing");
    }
  }

  private ReadOptions createRangeOptions(Slice end) {
    return new ReadOptions(readOptions).setIterateUpperBound(end);
  }

  @Override
  public void close() {
    readOptions.close();
    replica.database.releaseSnapshot(snapshot);
  }
}
