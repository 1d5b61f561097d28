package io.sablewire.edge.log;

import io.sablewire.store.proto.RootLogRpc.EntryId;
import java.util.Comparator;

/** Creates and orders the ids of entries. */
final class EntryIds {
  /** Orders logs by their ends. A log has every committed entry of a log that is not above it. */
  static final Comparator<EntryId> ORDER =
      Comparator.comparingLong(EntryId::getTerm).thenComparingLong(EntryId::getPosition);

  private EntryIds() {}

  static EntryId createId(long position, long term) {
    return EntryId.newBuilder().setPosition(position).setTerm(term).build();
  }
}
