package io.sablewire.api.write;

import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest.RRsetPatch;
import io.sablewire.api.write.WriteRequest.Revert;
import io.sablewire.api.zonefile.MassDeletions;
import io.sablewire.core.model.DnsName;
import io.sablewire.zonedb.history.ChangeCounts;
import io.sablewire.zonedb.history.NetChanges;
import io.sablewire.zonedb.history.RRsetChange;
import io.sablewire.zonedb.write.WorkingSet;
import java.util.List;

/** The part of a revert that runs under the domain lock, so that no concurrent edit survives it. */
public final class RevertStep {
  /** The zone has changed too much since the revert was prepared. Nothing was changed. */
  public static final class StaleException extends RuntimeException {
    public StaleException() {
      super(null, null, false, false);
    }
  }

  private RevertStep() {}

  /** Returns the patches that undo the prepared changes, and those that have followed them. */
  static List<RRsetPatch> createPatches(Revert revert, WorkingSet rows) {
    NetChanges recent = rows.getHistory().findRecentChanges();
    if (recent == null) {
      throw new StaleException();
    }
    NetChanges all = new NetChanges();
    all.addChanges(revert.changes());
    all.addChanges(recent.getAll());
    List<RRsetChange> undoing = all.listDifferences().stream().map(RRsetChange::invert).toList();
    if (revert.size() != null) {
      ChangeCounts counts = ChangeCounts.countChanges(undoing);
      if (MassDeletions.needsConfirmation(counts, revert.size().rrsetCount())) {
        throw revert.size().isExact()
            ? createMassDeletionError(revert.domain(), counts, revert.size().rrsetCount())
            : new StaleException();
      }
    }
    return undoing.stream()
        .map(
            change ->
                new RRsetPatch(
                    revert.domain().resolve(change.name()), change.type(), change.after()))
        .toList();
  }

  /** {@code resultCount} is the number of RRsets that the revert would leave. */
  public static WriteException createMassDeletionError(
      DnsName domain, ChangeCounts counts, long resultCount) {
    return new WriteException(
        Reason.UNCONFIRMED_DELETION,
        "The revert would remove %d of the %d RRsets of %s and add %d; nothing was changed. To confirm, repeat it with ?allow_mass_deletion=true (--allow-mass-deletion)"
            .formatted(
                counts.removed(),
                resultCount - counts.added() + counts.removed(),
                domain,
                counts.added()));
  }
}
