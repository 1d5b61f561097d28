package io.sablewire.api.write;

import static java.util.Objects.requireNonNull;

import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest.SwitchGeneration;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.Change.Kind;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.history.ChangeCounts;
import io.sablewire.zonedb.history.HistoryKind;
import io.sablewire.zonedb.history.ImportDifferences;
import io.sablewire.zonedb.history.NetChanges;
import io.sablewire.zonedb.history.RRsetChange;
import io.sablewire.zonedb.write.HistoryRows;
import io.sablewire.zonedb.write.LockRequest;
import io.sablewire.zonedb.write.NameAddress;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.WriteTransaction;
import io.sablewire.zonedb.write.ZoneRow;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes an imported generation live, with the last round of the edits that it keeps. */
final class SwitchGenerationOperation extends WriteOperation<SwitchGeneration> {
  /** That of the last {@link #computeResult}. */
  private JobCommit.@Nullable LastRound lastRound;

  SwitchGenerationOperation(SwitchGeneration request) {
    super(request);
  }

  @Override
  void addLocks(LockRequest locks) {
    locks.generations().add(request.generation());
    locks.jobs().add(JobCommit.createQuery(request.target().zoneId(), request.job()));
  }

  @Override
  List<NameAddress> listAddresses(WorkingSet rows, Zone zone) {
    return JobCommit.listAddresses(rows, zone, request);
  }

  @Override
  void readHistory(WorkingSet rows, Zone zone, WriteTransaction transaction) throws SQLException {
    ImportDifferences differences = request.differences();
    if (!keepsEdits()
        && differences != null
        && differences.rrsets() != null
        && rows.isImporting(request.generation(), zone.id())) {
      HistoryRows history = rows.getHistory();
      history.readRecentChanges(transaction, zone.id(), differences.comparedVersion());
      HistoryRecorder.readEditedNames(
          request.generation(), history.findRecentChanges(), transaction);
    }
  }

  /** A revert may have a job, but it replaces the edits that followed its comparison. */
  private boolean keepsEdits() {
    JobCommit job = request.job();
    return job != null && job.edits() != null;
  }

  /** The result's records are the names of the job's last round, in the new generation. */
  @Override
  WriteResult computeResult(WorkingSet rows) {
    ResultFactory results = new ResultFactory(rows);
    ZoneRow live = results.getZone(request.target());
    JobCommit.checkJob(rows, live.zone().id(), request.job());
    if (!keepsEdits()) {
      PresignedPolicy.checkEditable(live.zone());
    }
    AliasPolicy.checkSwitch(live.zone(), request.settings());
    JobCommit.LastRound round = JobCommit.computeLastRound(rows, live.zone(), request);
    lastRound = round;
    ZoneRow row =
        request.replacesRecords()
            ? live.withGeneration(request.generation(), request.rrsetCount())
            : live;
    WriteResult result =
        results.updateZone(
            row,
            Kind.IMPORT,
            row.zone().status(),
            PresignedPolicy.resolveImportPatch(live.zone(), round));
    Change change = result.change();
    return new WriteResult(
        new Change(
            change.domain(),
            change.version(),
            change.previousToken(),
            change.zoneId(),
            Kind.IMPORT,
            round.listedNames(),
            List.of(),
            change.settingNames()),
        result.row(),
        round.records());
  }

  @Override
  void applyEffects(WorkingSet rows, WriteResult result) {
    if (!rows.isLoaded(request.generation(), request.rrsetCount())) {
      throw new WriteException(
          Reason.CONFLICT,
          "The database has lost records of the import into generation=%d; upload the zone file again"
              .formatted(request.generation()));
    }
    if (request.replacesRecords()
        && !rows.attachGeneration(request.generation(), request.target().zoneId())) {
      throw new WriteException(
          Reason.CONFLICT,
          "The import into generation=%d has expired; upload the zone file again"
              .formatted(request.generation()));
    }
    JobCommit.endJob(rows, request.job(), result.change(), requireNonNull(lastRound).summary());
  }

  @Override
  void discardCopy(WorkingSet rows, Change original) {
    if (rows.attachGeneration(request.generation(), original.zoneId())) {
      rows.retireGeneration(request.generation(), original.zoneId());
    }
  }

  @Override
  HistoryKind getHistoryKind(Change change) {
    return getRestoredVersion() == 0 ? HistoryKind.IMPORT : HistoryKind.REVERT;
  }

  @Override
  long getRestoredVersion() {
    ImportDifferences differences = requireNonNull(lastRound).differences();
    return differences == null ? 0 : differences.revertedVersion();
  }

  @Override
  @Nullable List<RRsetChange> listReplacedRRsets(WorkingSet rows) {
    ImportDifferences prepared = requireNonNull(lastRound).differences();
    if (keepsEdits()) {
      // The job's last round has left out the kept edits.
      return prepared == null ? null : prepared.rrsets();
    }
    NetChanges recent = rows.getHistory().findRecentChanges();
    List<RRsetChange> compared = prepared == null ? null : prepared.rrsets();
    if (recent == null || compared == null) {
      return null;
    }
    NetChanges differences = new NetChanges();
    differences.addChanges(compared);
    for (RRsetChange edit : recent.getAll()) {
      NameAddress address = new NameAddress(request.generation(), edit.name());
      if (!rows.hasName(address)) {
        return null;
      }
      differences.replaceChange(
          new RRsetChange(
              edit.name(), edit.type(), edit.after(), rows.getRRsets(address).get(edit.type())));
    }
    return differences.listDifferences();
  }

  @Override
  @Nullable ChangeCounts countReplacedRRsets(WorkingSet rows, long newGeneration) {
    ImportDifferences differences = requireNonNull(lastRound).differences();
    return differences == null ? null : differences.counts();
  }
}
