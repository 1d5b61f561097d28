package io.sablewire.edge.alias;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The entries of all targets, within a memory limit. Eviction takes from the zones that hold most,
 * so no zone displaces the last good answers of a smaller one. Reads take no lock.
 */
final class TargetTable {
  private static final int ENTRY_OVERHEAD_BYTES = 320;
  private static final int RETAINED_PERCENT = 90;

  private final long maxBytes;
  private final Map<TargetKey, TargetEntry> entries = new ConcurrentHashMap<>();
  private long totalBytes;

  TargetTable(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  TargetEntry getEntry(TargetKey key) {
    return entries.getOrDefault(key, TargetEntry.EMPTY);
  }

  /** Returns a live view. */
  Map<TargetKey, TargetEntry> getEntries() {
    return Collections.unmodifiableMap(entries);
  }

  synchronized void putEntry(TargetKey key, TargetEntry entry) {
    if (totalBytes + computeBytes(key, entry) > maxBytes) {
      evictEntries();
    }
    TargetEntry previous = entries.put(key, entry);
    totalBytes += computeBytes(key, entry) - (previous == null ? 0 : computeBytes(key, previous));
  }

  /** Removes the entries that no query has needed for as long as an answer is kept. */
  synchronized void removeUnusedEntries(long nowMillis) {
    long cutoffMillis = nowMillis - TargetEntry.MAX_STALE_AGE.toMillis();
    entries.forEach(
        (key, entry) -> {
          if (entry.getLookupTime().toEpochMilli() < cutoffMillis) {
            removeEntry(key);
          }
        });
  }

  private void evictEntries() {
    // zoneBytes is the size of the entry together with the zone's more recently used ones.
    record Candidate(TargetKey key, long zoneBytes) {}
    List<Map.Entry<TargetKey, TargetEntry>> newestFirst = new ArrayList<>(entries.entrySet());
    newestFirst.sort(
        Map.Entry.comparingByValue(Comparator.comparing(TargetEntry::getLookupTime).reversed()));
    Map<Long, Long> bytesByZone = new HashMap<>();
    List<Candidate> candidates = new ArrayList<>();
    for (Map.Entry<TargetKey, TargetEntry> entry : newestFirst) {
      TargetKey key = entry.getKey();
      long bytes = computeBytes(key, entry.getValue());
      candidates.add(new Candidate(key, bytesByZone.merge(key.zoneId(), bytes, Long::sum)));
    }
    // The sort is stable, so the oldest of equally large zones is last.
    candidates.sort(Comparator.comparingLong(c -> c.zoneBytes() / ENTRY_OVERHEAD_BYTES));
    while (totalBytes > maxBytes * RETAINED_PERCENT / 100) {
      removeEntry(candidates.removeLast().key());
    }
  }

  private void removeEntry(TargetKey key) {
    totalBytes -= computeBytes(key, getEntry(key));
    entries.remove(key);
  }

  private static long computeBytes(TargetKey key, TargetEntry entry) {
    Resolution resolution = entry.resolution();
    return (long) ENTRY_OVERHEAD_BYTES
        + key.target().key().bytes().length()
        + (resolution == null ? 0 : resolution.encodedAddresses().length());
  }
}
