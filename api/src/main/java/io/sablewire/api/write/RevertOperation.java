package io.sablewire.api.write;

import com.google.common.collect.Lists;
import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest.RRsetPatch;
import io.sablewire.api.write.WriteRequest.Revert;
import io.sablewire.api.zonefile.MassDeletions;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.history.ChangeCounts;
import io.sablewire.zonedb.history.HistoryKind;
import io.sablewire.zonedb.history.NetChanges;
import io.sablewire.zonedb.history.RRsetChange;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.WriteTransaction;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;

/** The part of a revert that runs under the domain lock, so that no concurrent edit survives it. */
public final class RevertOperation extends WriteOperation<Revert> {
  /** The zone has changed too much since the revert was prepared. Nothing was changed. */
  public static final class StaleException extends RuntimeException {
    public StaleException() {
      super(null, null, false, false);
    }
  }

  RevertOperation(Revert request) {
    super(request);
  }

  @Override
  Collection<DnsName> listNames() {
    return Lists.transform(request.changes(), change -> request.domain().resolve(change.name()));
  }

  @Override
  long countDataBytes() {
    return request.changes().stream().mapToLong(RRsetChange::estimateBytes).sum();
  }

  /** A revert must find all earlier writes in the stored history. */
  @Override
  boolean needsOwnTransaction() {
    return true;
  }

  @Override
  void readHistory(WorkingSet rows, Zone zone, WriteTransaction transaction) throws SQLException {
    rows.getHistory().readRecentChanges(transaction, zone.id(), request.comparedVersion());
    NetChanges recent = rows.getHistory().findRecentChanges();
    if (recent != null) {
      transaction.readNames(HistoryRecorder.listAddresses(zone.generation(), recent.getAll()));
    }
  }

  @Override
  WriteResult computeResult(WorkingSet rows) {
    ResultFactory results = new ResultFactory(rows);
    return results.patchRRsets(results.getZone(request.target()), createPatches(rows));
  }

  /** Returns the patches that undo the prepared changes, and those that have followed them. */
  private List<RRsetPatch> createPatches(WorkingSet rows) {
    NetChanges recent = rows.getHistory().findRecentChanges();
    if (recent == null) {
      throw new StaleException();
    }
    NetChanges all = new NetChanges();
    all.addChanges(request.changes());
    all.addChanges(recent.getAll());
    List<RRsetChange> undoing = all.listDifferences().stream().map(RRsetChange::invert).toList();
    if (request.size() != null) {
      ChangeCounts counts = ChangeCounts.countChanges(undoing);
      if (MassDeletions.needsConfirmation(counts, request.size().rrsetCount())) {
        throw request.size().isExact()
            ? createMassDeletionError(request.domain(), counts, request.size().rrsetCount())
            : new StaleException();
      }
    }
    return undoing.stream()
        .map(
            change ->
                new RRsetPatch(
                    request.domain().resolve(change.name()), change.type(), change.after()))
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

  @Override
  void applyEffects(WorkingSet rows, WriteResult result) {
    AddressedRRsets.storeTypes(
        rows, result.change(), AddressedRRsets.listChangedTypes(rows, result));
  }

  @Override
  HistoryKind getHistoryKind(Change change) {
    return HistoryKind.REVERT;
  }

  @Override
  long getRestoredVersion() {
    return request.version();
  }
}
