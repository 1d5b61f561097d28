package io.sablewire.store;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.sablewire.store.proto.StoreRpc.LogEntry;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/**
 * The entries that wait for a request, in one queue for small payloads and one for bulk payloads.
 * Entries with the same order key leave in the order of their arrival. Not thread-safe.
 */
final class AppendQueue {
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  /** The outcome of one call: the highest position of its entries. Thread-safe. */
  static final class Append {
    final CompletableFuture<Long> position = new CompletableFuture<>();
    final long startNanos = System.nanoTime();
    private int openEntryCount;
    private long maxPosition;
    private boolean isAccepted = true;
    private long maxApplyMicros;

    private Append(int entryCount) {
      openEntryCount = entryCount;
    }

    /** Must precede {@link #acknowledgeEntry} for the same entry. */
    synchronized void recordVerdict(boolean isEntryAccepted, long applyMicros) {
      isAccepted &= isEntryAccepted;
      maxApplyMicros = Math.max(maxApplyMicros, applyMicros);
    }

    synchronized AppendVerdict getVerdict() {
      return new AppendVerdict(
          maxPosition, isAccepted, Duration.of(maxApplyMicros, ChronoUnit.MICROS));
    }

    void acknowledgeEntry(long entryPosition) {
      long result;
      synchronized (this) {
        maxPosition = Math.max(maxPosition, entryPosition);
        if (--openEntryCount > 0) {
          return;
        }
        result = maxPosition;
      }
      position.complete(result);
    }
  }

  record Entry(LogEntry content, Append append) {
    int getOrderKey() {
      return content.getOrderKey();
    }

    /** Returns the size before compression, which the time to apply the entry follows. */
    int getPayloadBytes() {
      return content.hasFrame() ? content.getFramePayloadBytes() : content.getPayload().size();
    }

    int estimateHeapBytes() {
      return content.getFrame().size() + content.getPayload().size() + ENTRY_OVERHEAD_BYTES;
    }
  }

  private static final class EntryQueue {
    final Deque<Entry> entries = new ArrayDeque<>();
    final Multiset<Integer> orderKeys = HashMultiset.create();
    int smallEntryCount;
    long heapBytes;

    void addEntry(Entry entry) {
      entries.add(entry);
      if (entry.getOrderKey() != 0) {
        orderKeys.add(entry.getOrderKey());
      }
      smallEntryCount += entry.content().hasFrame() ? 0 : 1;
      heapBytes += entry.estimateHeapBytes();
    }

    /** Also discards the entries of appends that have failed or were cancelled. */
    List<Entry> removeEntries(int maxBytes, IntPredicate isBlocked) {
      List<Entry> removed = new ArrayList<>();
      List<Entry> skipped = new ArrayList<>();
      long removedBytes = 0;
      while (!entries.isEmpty()) {
        Entry entry = entries.element();
        if (entry.append().position.isDone()) {
          removeFirstEntry();
        } else if (isBlocked.test(entry.getOrderKey())) {
          skipped.add(entries.remove());
        } else if (removed.isEmpty() || removedBytes + entry.getPayloadBytes() <= maxBytes) {
          removedBytes += entry.getPayloadBytes();
          removed.add(entry);
          removeFirstEntry();
        } else {
          break;
        }
      }
      skipped.reversed().forEach(entries::addFirst);
      return removed;
    }

    private void removeFirstEntry() {
      Entry entry = entries.remove();
      orderKeys.remove(entry.getOrderKey());
      smallEntryCount -= entry.content().hasFrame() ? 0 : 1;
      heapBytes -= entry.estimateHeapBytes();
    }
  }

  private final EntryQueue smallQueue = new EntryQueue();
  private final EntryQueue bulkQueue = new EntryQueue();

  Append addEntries(List<LogEntry> contents) {
    Append append = new Append(contents.size());
    for (LogEntry content : contents) {
      boolean isBulk = content.hasFrame() || bulkQueue.orderKeys.contains(content.getOrderKey());
      (isBulk ? bulkQueue : smallQueue).addEntry(new Entry(content, append));
    }
    return append;
  }

  long getHeapBytes() {
    return smallQueue.heapBytes + bulkQueue.heapBytes;
  }

  /** Returns whether a small payload waits behind bulk frames of its domain. */
  boolean hasSmallBulkEntry() {
    return bulkQueue.smallEntryCount > 0;
  }

  /** Removes small payloads of up to {@code maxBytes}, skipping those with a blocked order key. */
  List<Entry> removeSmallEntries(int maxBytes, IntPredicate isBlocked) {
    return smallQueue.removeEntries(maxBytes, isBlocked);
  }

  /** Like {@link #removeSmallEntries}. The first entry may exceed {@code maxBytes}. */
  List<Entry> removeBulkEntries(int maxBytes, IntPredicate isBlocked) {
    return bulkQueue.removeEntries(maxBytes, isBlocked.or(smallQueue.orderKeys::contains));
  }

  List<Entry> removeAllEntries() {
    List<Entry> removed = removeSmallEntries(Integer.MAX_VALUE, _ -> false);
    removed.addAll(removeBulkEntries(Integer.MAX_VALUE, _ -> false));
    return removed;
  }

  /** Frees the memory of the appends that have failed or were cancelled. */
  void discardFailedEntries() {
    var _ = removeSmallEntries(0, _ -> true);
    var _ = removeBulkEntries(0, _ -> true);
  }

  static void acknowledgeEntries(List<Entry> entries, long position) {
    entries.forEach(entry -> entry.append().acknowledgeEntry(position));
  }

  static void failEntries(List<Entry> entries, Exception error) {
    entries.forEach(entry -> entry.append().position.completeExceptionally(error));
  }
}
