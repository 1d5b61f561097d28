package io.sablewire.edge.log;

import io.sablewire.store.proto.RootLogRpc.EntryId;
import io.sablewire.store.proto.RootLogRpc.TermEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A storage whose disk is a value, which a simulation can keep and put back. */
final class MemoryStorage implements LogStorage {
  record Disk(long promisedTerm, long commitPosition, EntryId start, List<TermEntry> entries) {
    static final Disk EMPTY = new Disk(0, 0, EntryId.getDefaultInstance(), List.of());
  }

  private final List<TermEntry> entries;
  private long promisedTerm;
  private long commitPosition;
  private EntryId start;
  private Disk disk;
  private boolean isDirty;
  Runnable onSync = () -> {};

  MemoryStorage(Disk disk) {
    this.disk = disk;
    promisedTerm = disk.promisedTerm();
    commitPosition = disk.commitPosition();
    start = disk.start();
    entries = new ArrayList<>(disk.entries());
  }

  Disk getDisk() {
    return disk;
  }

  /** Drops the entries up to the committed {@code position}, as retention does. */
  void dropEntries(long position) {
    EntryId id = findId(position);
    if (id != null) {
      entries.subList(0, (int) (position - start.getPosition())).clear();
      start = id;
    }
  }

  @Override
  public long getPromisedTerm() {
    return promisedTerm;
  }

  @Override
  public void setPromisedTerm(long term) {
    promisedTerm = term;
    isDirty = true;
  }

  @Override
  public long getCommitPosition() {
    return commitPosition;
  }

  @Override
  public void setCommitPosition(long position) {
    commitPosition = position;
  }

  @Override
  public EntryId findStart() {
    return start;
  }

  @Override
  public EntryId getEnd() {
    return entries.isEmpty()
        ? start
        : EntryIds.createId(start.getPosition() + entries.size(), entries.getLast().getTerm());
  }

  @Override
  public @Nullable EntryId findId(long position) {
    TermEntry entry = findEntry(position);
    if (entry != null) {
      return EntryIds.createId(position, entry.getTerm());
    }
    return position == start.getPosition() ? start : null;
  }

  @Override
  public @Nullable TermEntry findEntry(long position) {
    long index = position - start.getPosition() - 1;
    return index >= 0 && index < entries.size() ? entries.get((int) index) : null;
  }

  @Override
  public void appendEntry(TermEntry entry) {
    entries.add(entry);
    isDirty = true;
  }

  @Override
  public void truncateAfter(EntryId end) {
    entries.subList((int) (end.getPosition() - start.getPosition()), entries.size()).clear();
    commitPosition = Math.min(commitPosition, end.getPosition());
    isDirty = true;
  }

  @Override
  public void resetTo(EntryId newStart) {
    entries.clear();
    start = newStart;
    commitPosition = newStart.getPosition();
    isDirty = true;
  }

  @Override
  public boolean sync() {
    if (!isDirty) {
      return false;
    }
    disk = new Disk(promisedTerm, commitPosition, start, List.copyOf(entries));
    isDirty = false;
    onSync.run();
    return true;
  }
}
