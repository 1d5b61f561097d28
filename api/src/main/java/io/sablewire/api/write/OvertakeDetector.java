package io.sablewire.api.write;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.netty.util.collection.LongObjectHashMap;
import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest.RRsetPatch;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.zonedb.write.LockRequest;
import io.sablewire.zonedb.write.RecentChanges;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.ZoneRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * Refuses a forwarded write if a transaction above its {@link Watermark} has written one of its
 * names or settings, because its client may have left and sent that change afterward. The sender,
 * which can see the disconnect, then executes the write itself.
 *
 * <p>One instance indexes the recent changes of one shard: this node's as it executes them, and all
 * others from the database. A hash collision or a forgotten change only causes a refusal.
 * Thread-safe. See journal/overtaken-writes.md.
 */
final class OvertakeDetector {
  /** The index holds one to two times this many keys. */
  static final int GENERATION_KEY_COUNT = 1 << 16;

  private static final int MAX_INDEXED_RANGE_COUNT = 512;
  private static final int WHOLE_ZONE_HASH = 0;

  private final int shardIndex;

  // The fields below are guarded by this. The maps hold the last transaction that wrote each key.
  private LongObjectHashMap<Long> currentIds = new LongObjectHashMap<>();
  private LongObjectHashMap<Long> previousIds = new LongObjectHashMap<>();
  // These transactions need no read. Closed-open ranges.
  private final RangeSet<Long> indexedIds = TreeRangeSet.create();
  private long lastForgottenId;
  private volatile long lastCommittedId;

  OvertakeDetector(int shardIndex) {
    this.shardIndex = shardIndex;
  }

  Watermark getWatermark() {
    return new Watermark(shardIndex, lastCommittedId);
  }

  /** Adds to {@code locks} the transactions that {@code writes} need and the index lacks. */
  synchronized Check startCheck(List<PendingWrite> writes, LockRequest locks) {
    long minWatermarkId = Long.MAX_VALUE;
    for (PendingWrite write : writes) {
      Watermark watermark = write.request.guard().watermark();
      if (watermark != null && isUsable(watermark)) {
        minWatermarkId = Math.min(minWatermarkId, watermark.transactionId());
      }
    }
    if (minWatermarkId < Long.MAX_VALUE) {
      // Newest first, so that a truncated read serves the recent watermarks.
      for (Range<Long> gap :
          indexedIds
              .complement()
              .subRangeSet(Range.closedOpen(minWatermarkId + 1, Long.MAX_VALUE))
              .asDescendingSetOfRanges()) {
        locks
            .transactionIds()
            .add(new RecentChanges.IdRange(gap.lowerEndpoint(), gap.upperEndpoint() - 1));
      }
    }
    return new Check(minWatermarkId, lastCommittedId);
  }

  private boolean isUsable(Watermark watermark) {
    return watermark.shardIndex() == shardIndex && watermark.transactionId() >= lastForgottenId;
  }

  /** The checks and changes of one transaction. Not thread-safe. */
  final class Check {
    private final long earlierCommittedId;
    private long minWatermarkId;
    // Boxed once for all keys.
    private Long transactionId = 0L;
    private boolean hasChanges;

    private Check(long minWatermarkId, long earlierCommittedId) {
      this.minWatermarkId = minWatermarkId;
      this.earlierCommittedId = earlierCommittedId;
    }

    /** Indexes the changes that the transaction has read under its locks. */
    void finishRead(WorkingSet rows) {
      transactionId = rows.getTransactionId();
      RecentChanges recent = rows.getRecentChanges();
      // Ids repeat after a shard has lost commits.
      boolean hasReusedId = transactionId != 0 && transactionId <= earlierCommittedId;
      long lastIncompleteId = recent.getLastIncompleteId();
      minWatermarkId = hasReusedId ? Long.MAX_VALUE : Math.max(minWatermarkId, lastIncompleteId);
      synchronized (OvertakeDetector.this) {
        if (hasReusedId) {
          clearIndex();
        }
        for (RecentChanges.Entry entry : recent.getEntries()) {
          lastCommittedId = Math.max(lastCommittedId, entry.transactionId());
          if (entry.transactionId() > lastIncompleteId) {
            indexChange(entry.change(), entry.transactionId());
            markIndexed(entry.transactionId());
          }
        }
      }
    }

    /** Throws if {@code request} is forwarded and may have been overtaken. */
    void checkRequest(WriteRequest request, WorkingSet rows) {
      Watermark watermark = request.guard().watermark();
      if (watermark == null || !(request instanceof WriteRequest.ZoneWrite write)) {
        return;
      }
      ZoneRow row = rows.findZone(write.target().zoneId());
      if (row == null) {
        return;
      }
      long id = watermark.transactionId();
      long[] keys = listKeys(write, row.zone().domain());
      synchronized (OvertakeDetector.this) {
        if (isUsable(watermark)
            && id >= minWatermarkId
            && id < transactionId
            && LongStream.of(keys).allMatch(key -> findLastId(key) <= id)) {
          return;
        }
      }
      throw new WriteException(
          Reason.UNAVAILABLE,
          "A later write may have overtaken this forwarded one; this attempt was not saved");
    }

    /** Must be called under the domain's lock, before the commit. */
    void recordResult(WriteResult result) {
      synchronized (OvertakeDetector.this) {
        result.precedingChanges().forEach(change -> indexChange(change, transactionId));
        indexChange(result.change(), transactionId);
      }
      hasChanges = true;
    }

    /** Must be called only after a commit that a standby has acknowledged. */
    void recordCommit() {
      if (hasChanges) {
        synchronized (OvertakeDetector.this) {
          markIndexed(transactionId);
          lastCommittedId = Math.max(lastCommittedId, transactionId);
        }
      }
    }
  }

  private void clearIndex() {
    currentIds.clear();
    previousIds.clear();
    indexedIds.clear();
    lastForgottenId = 0;
    lastCommittedId = 0;
  }

  private void markIndexed(long transactionId) {
    indexedIds.add(Range.closedOpen(transactionId, transactionId + 1));
    if (indexedIds.asRanges().size() > MAX_INDEXED_RANGE_COUNT) {
      indexedIds.remove(indexedIds.asRanges().iterator().next());
    }
  }

  private void indexChange(Change change, Long transactionId) {
    boolean listsItsWrites =
        switch (change.kind()) {
          case EDIT_RECORDS ->
              !change.names().isEmpty() && change.names().size() <= RecentChanges.MAX_NAME_COUNT;
          case UPDATE_SETTINGS -> !change.settingNames().isEmpty();
          default -> false;
        };
    if (listsItsWrites) {
      change.names().forEach(name -> indexKey(change.zoneId(), name.hashCode(), transactionId));
      change
          .settingNames()
          .forEach(name -> indexKey(change.zoneId(), name.hashCode(), transactionId));
    } else {
      indexKey(change.zoneId(), WHOLE_ZONE_HASH, transactionId);
    }
  }

  private void indexKey(long zoneId, int hash, Long transactionId) {
    long key = createKey(zoneId, hash);
    if (findLastId(key) < transactionId) {
      currentIds.put(key, transactionId);
    }
    if (currentIds.size() >= GENERATION_KEY_COUNT) {
      previousIds.values().forEach(id -> lastForgottenId = Math.max(lastForgottenId, id));
      LongObjectHashMap<Long> emptied = previousIds;
      emptied.clear();
      previousIds = currentIds;
      currentIds = emptied;
    }
  }

  private long findLastId(long key) {
    Long id = currentIds.get(key);
    return id != null ? id : Objects.requireNonNullElse(previousIds.get(key), 0L);
  }

  /** Returns the keys whose changes conflict with {@code write}. */
  private static long[] listKeys(WriteRequest.ZoneWrite write, DnsName domain) {
    List<Integer> hashes = new ArrayList<>(List.of(WHOLE_ZONE_HASH));
    switch (write) {
      case WriteRequest.PatchRRsets edit -> {
        for (RRsetPatch patch : edit.patches()) {
          if (patch.name().isWithin(domain)) {
            hashes.add(domain.relativize(patch.name()).hashCode());
          }
        }
      }
      case WriteRequest.UpdateZone update ->
          update.settings().fieldNames().forEachRemaining(name -> hashes.add(name.hashCode()));
      default -> throw new IllegalArgumentException("Cannot forward write=" + write);
    }
    return hashes.stream().mapToLong(hash -> createKey(write.target().zoneId(), hash)).toArray();
  }

  /** The factors are odd and spread similar ids and names over the maps' slots. */
  private static long createKey(long zoneId, int hash) {
    return zoneId * 0x9e3779b97f4a7c15L + hash * 0xc2b2ae3d27d4eb4fL;
  }
}
