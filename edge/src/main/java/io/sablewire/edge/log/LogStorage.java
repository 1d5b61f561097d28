package io.sablewire.edge.log;

import io.sablewire.store.proto.RootLogRpc.EntryId;
import io.sablewire.store.proto.RootLogRpc.TermEntry;
import org.jspecify.annotations.Nullable;

/**
 * A member's entries and promise. Reads see all earlier writes, and a crash undoes those since the
 * last {@link #sync}. The oldest committed entries may be dropped at any time.
 */
interface LogStorage {
  long getPromisedTerm();

  void setPromisedTerm(long term);

  long getCommitPosition();

  /** A crash may undo this call even after {@link #sync}. */
  void setCommitPosition(long position);

  /** Returns the committed id after which all entries are retained. */
  EntryId findStart();

  EntryId getEnd();

  /** Returns null for a position before the start or after the end. */
  @Nullable EntryId findId(long position);

  /** Returns null for an entry that is not retained. */
  @Nullable TermEntry findEntry(long position);

  void appendEntry(TermEntry entry);

  /** Removes the entries after {@code end}, which is in the log, and uncommits them. */
  void truncateAfter(EntryId end);

  /** Removes all entries. The log then starts, ends and is committed at {@code start}. */
  void resetTo(EntryId start);

  /** Returns whether there was anything to write. */
  boolean sync();
}
