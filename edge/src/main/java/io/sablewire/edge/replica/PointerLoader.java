package io.sablewire.edge.replica;

import com.google.common.collect.Comparators;
import io.sablewire.core.keys.DomainValue;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.store.Mutation;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** Derives each snapshot's {@link ZoneImages} from the last, by reading what was written since. */
final class PointerLoader {
  private static final long MAX_FILE_BYTES = 1L << 40;

  private final RocksDB database;
  // The pointers whose entries may have changed.
  private final Set<KeyRange> staleRanges = ConcurrentHashMap.newKeySet();
  private ZoneImages images;

  PointerLoader(RocksDB database, ImageDirectory directory) {
    this.database = database;
    images = new ZoneImages(directory, new TreeMap<>());
    staleRanges.add(ImageKeys.ALL_POINTER_KEYS);
  }

  /** Must precede the write of {@code mutations}. Calls may be concurrent. */
  void recordWrites(List<Mutation> mutations) {
    for (Mutation mutation : mutations) {
      if (mutation instanceof Mutation.DeleteRange(KeyRange range)) {
        if (ZoneImages.overlaps(range, EdgeKeys.ALL_DOMAIN_KEYS)) {
          staleRanges.add(ImageKeys.ALL_POINTER_KEYS);
        } else if (ZoneImages.overlaps(range, ImageKeys.ALL_POINTER_KEYS)) {
          staleRanges.add(
              new KeyRange(
                  Comparators.max(range.from(), ImageKeys.ALL_POINTER_KEYS.from()),
                  Comparators.min(range.to(), ImageKeys.ALL_POINTER_KEYS.to())));
        }
      } else if (ImageKeys.ALL_POINTER_KEYS.contains(mutation.key())) {
        markStale(mutation.key());
      } else if (EdgeKeys.ALL_DOMAIN_KEYS.contains(mutation.key())) {
        images.listLivePointerKeys(mutation.key()).forEach(this::markStale);
      }
    }
  }

  private void markStale(Bytes pointerKey) {
    staleRanges.add(new KeyRange(pointerKey, pointerKey.getSuccessor()));
  }

  /** Returns false only if the replica has no pointer, also after the recorded writes. */
  boolean mayHavePointers() {
    return !images.entries.isEmpty() || !staleRanges.isEmpty();
  }

  /** Returns the images of what is written now. No write may be concurrent. */
  ZoneImages loadImages() throws RocksDBException {
    if (!staleRanges.isEmpty()) {
      NavigableMap<Bytes, ZoneImages.Entry> entries = new TreeMap<>(images.entries);
      for (KeyRange range : staleRanges) {
        entries.subMap(range.from(), range.to()).clear();
        loadRange(range, entries);
      }
      images = new ZoneImages(images.directory, entries);
      staleRanges.clear();
    }
    return images;
  }

  private void loadRange(KeyRange range, NavigableMap<Bytes, ZoneImages.Entry> entries)
      throws RocksDBException {
    try (Slice end = new Slice(range.to().array());
        ReadOptions options = new ReadOptions().setIterateUpperBound(end);
        RocksIterator iterator = database.newIterator(options)) {
      for (iterator.seek(range.from().array()); iterator.isValid(); iterator.next()) {
        KeyValue stored = new KeyValue(Bytes.wrap(iterator.key()), Bytes.wrap(iterator.value()));
        ImagePointer pointer = decodeIfValid(stored);
        if (pointer != null) {
          byte[] owner = database.get(EdgeKeys.getDomainKey(pointer.domain()).array());
          entries.put(
              stored.key(),
              new ZoneImages.Entry(pointer, pointer.isLive() && isServed(pointer, owner)));
        }
      }
      iterator.status();
    }
  }

  /** Returns whether {@code domainValue} makes the zone of {@code pointer} answer queries. */
  static boolean isServed(ImagePointer pointer, byte @Nullable [] domainValue) {
    return Arrays.equals(domainValue, new DomainValue(pointer.zoneId(), false).encode().array());
  }

  /** Every node ignores a malformed pointer, as it skips a malformed batch. */
  private static @Nullable ImagePointer decodeIfValid(KeyValue stored) {
    try {
      ImagePointer pointer = ImagePointer.decode(stored);
      long sizeBytes = pointer.file().sizeBytes();
      boolean isValid =
          pointer.encode().equals(stored)
              && pointer.domain().key().isValid()
              && sizeBytes > 0
              && sizeBytes <= MAX_FILE_BYTES;
      return isValid ? pointer : null;
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      return null;
    }
  }
}
