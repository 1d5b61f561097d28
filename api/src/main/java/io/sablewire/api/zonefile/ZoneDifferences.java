package io.sablewire.api.zonefile;

import io.sablewire.api.write.JobCommit;
import io.sablewire.api.write.KeptEdits;
import io.sablewire.core.model.NameKey;
import io.sablewire.zonedb.history.ChangeCounts;
import io.sablewire.zonedb.history.ImportDifferences;
import io.sablewire.zonedb.history.RRsetChange;
import io.sablewire.zonedb.job.EditPage;
import io.sablewire.zonedb.job.ImportJob;
import io.sablewire.zonedb.job.ImportJobStore;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The names at which a file differs from the zone, as the ranges of one comparison find them. An
 * RRset that was edited after the job began is no difference, because the import keeps it. Every
 * other RRset is the same in all of the comparison's snapshots. Thread-safe.
 */
final class ZoneDifferences {
  /** Up to this many differing names are a targeted build, which needs no image. */
  static final int MAX_NAME_COUNT = 10_000;

  private final ImportJobStore store;
  private final @Nullable ImportJob job;

  // Guarded by this.
  private final @Nullable KeptEdits edits;
  private final Set<NameKey> names = new HashSet<>();
  private final ImportDifferences.Collector rrsets = new ImportDifferences.Collector();

  private volatile boolean hasDifference;
  private volatile boolean isOverflowed;

  /** Without a {@code job}, no edit is kept. */
  ZoneDifferences(ImportJobStore store, @Nullable ImportJob job) {
    this.store = store;
    this.job = job;
    edits = job == null ? null : new KeptEdits(job.startVersion());
  }

  /** Returns whether an edit of the job's time, up to the saved {@code version}, has the RRset. */
  boolean isEdited(NameKey name, int type, long version) throws SQLException {
    if (job == null || edits == null || version <= job.startVersion().number()) {
      return false;
    }
    synchronized (this) {
      while (edits.getVersion().number() < version) {
        EditPage page = store.readEdits(job, edits.getVersion(), version);
        KeptEdits.checkPage(page);
        edits.addPage(page, List.of());
        version = page.getTargetVersion();
      }
      return edits.isEdited(name, type);
    }
  }

  synchronized void addChange(RRsetChange change) {
    hasDifference = true;
    rrsets.addChange(change);
    names.add(change.name());
    isOverflowed = names.size() > MAX_NAME_COUNT && rrsets.isFull();
  }

  /** Returns the differing RRsets, or null if the history cannot list them. */
  @Nullable List<RRsetChange> listRRsets() {
    return rrsets.finish(0, new ChangeCounts(0, 0, 0)).rrsets();
  }

  boolean hasDifference() {
    return hasDifference;
  }

  /**
   * Returns whether there are too many differences to list, so that further ones need only be
   * counted.
   */
  boolean isOverflowed() {
    return isOverflowed;
  }

  /** Returns the differing names, or null if a change cannot list them and the edited ones. */
  synchronized @Nullable List<NameKey> listNames() {
    int editedCount = edits == null ? 0 : edits.getNames().size();
    return names.size() > MAX_NAME_COUNT
            || names.size() + editedCount >= JobCommit.MAX_LISTED_NAME_COUNT
        ? null
        : List.copyOf(names);
  }
}
