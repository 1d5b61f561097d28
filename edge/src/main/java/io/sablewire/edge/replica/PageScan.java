package io.sablewire.edge.replica;

import com.google.common.collect.Comparators;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.edge.replica.ReplicaSnapshot.SeekResult;

/**
 * Scans one page for a build or an audit. Passing the tombstones of a deleted giant can exceed the
 * reader's timeout at every retry, so a long run of them is compacted.
 */
public final class PageScan {
  private final ReplicaSnapshot.Visitor visitor;
  private boolean isContinuing = true;

  private PageScan(ReplicaSnapshot.Visitor visitor) {
    this.visitor = visitor;
  }

  /** Returns where the unread part of {@code range} begins, which is after its start. */
  public static Bytes scanPage(
      ReplicaSnapshot snapshot, KeyRange range, ReplicaSnapshot.Visitor visitor) {
    PageScan scan = new PageScan(visitor);
    Bytes end = Comparators.min(range.to(), EdgeBatch.EDGE_KEYS_END);
    Bytes next = snapshot.scanEdgeKeys(range, true, scan::visitEntry);
    while (scan.isContinuing && range.contains(next)) {
      KeyRange remainder = new KeyRange(next, end);
      SeekResult first = snapshot.seekFirstKey(remainder, ReplicaSnapshot.LONG_SEEK_LIMIT);
      if (!first.isComplete()) {
        snapshot.startCompaction(remainder);
        if (!next.equals(range.from())) {
          break;
        }
        first = snapshot.seekFirstKey(remainder, Long.MAX_VALUE);
      }
      next =
          first.key() == null
              ? range.to()
              : snapshot.scanEdgeKeys(
                  new KeyRange(first.key(), range.to()), true, scan::visitEntry);
    }
    return next;
  }

  private boolean visitEntry(byte[] key, byte[] value) {
    isContinuing = visitor.visitEntry(key, value);
    return isContinuing;
  }
}
