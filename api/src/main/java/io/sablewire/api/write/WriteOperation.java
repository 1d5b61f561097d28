package io.sablewire.api.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.sablewire.api.limits.QuotaCheck;
import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest.AcceptHistory;
import io.sablewire.api.write.WriteRequest.CreateZone;
import io.sablewire.api.write.WriteRequest.DeleteZone;
import io.sablewire.api.write.WriteRequest.DryRun;
import io.sablewire.api.write.WriteRequest.EditNames;
import io.sablewire.api.write.WriteRequest.PatchRRsets;
import io.sablewire.api.write.WriteRequest.Rebuild;
import io.sablewire.api.write.WriteRequest.RestoreZone;
import io.sablewire.api.write.WriteRequest.Revert;
import io.sablewire.api.write.WriteRequest.RollBack;
import io.sablewire.api.write.WriteRequest.SwitchGeneration;
import io.sablewire.api.write.WriteRequest.UpdateZone;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.history.ChangeCounts;
import io.sablewire.zonedb.history.HistoryKind;
import io.sablewire.zonedb.history.NetChanges;
import io.sablewire.zonedb.history.RRsetChange;
import io.sablewire.zonedb.query.TokenScope;
import io.sablewire.zonedb.write.LockRequest;
import io.sablewire.zonedb.write.NameAddress;
import io.sablewire.zonedb.write.RequestId;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.WriteTransaction;
import io.sablewire.zonedb.write.ZoneRow;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one kind of request reads, and how it modifies the working set. Only {@link #readHistory}
 * does I/O. A request that throws has modified nothing, so it needs no savepoint and cannot fail
 * the others in its transaction. Not thread-safe.
 */
abstract class WriteOperation<R extends WriteRequest> {
  final R request;

  WriteOperation(R request) {
    this.request = request;
  }

  static WriteOperation<?> create(WriteRequest request) {
    return switch (request) {
      case CreateZone typed -> new CreateZoneOperation(typed);
      case AcceptHistory typed -> new AcceptHistoryOperation(typed);
      case UpdateZone typed -> new UpdateZoneOperation(typed);
      case DeleteZone typed -> new DeleteZoneOperation(typed);
      case Rebuild typed -> new RebuildOperation(typed);
      case SwitchGeneration typed -> new SwitchGenerationOperation(typed);
      case RollBack typed -> new RollBackOperation(typed);
      case RestoreZone typed -> new RestoreZoneOperation(typed);
      case Revert typed -> new RevertOperation(typed);
      case PatchRRsets typed -> new PatchRRsetsOperation(typed);
      case EditNames typed -> new EditNamesOperation(typed);
      case WriteRequest.ApplyIxfr typed -> new ApplyIxfrOperation(typed);
      case DryRun typed -> new DryRunOperation(typed);
    };
  }

  /** Returns the absolute names that the request reads. */
  Collection<DnsName> listNames() {
    return List.of();
  }

  /** Returns the size of the data that the request holds, for admission control. */
  long countDataBytes() {
    return 0;
  }

  /**
   * A batch reads names before it executes requests, so a change of generation cannot share one.
   */
  boolean needsOwnTransaction() {
    return request.replacesGeneration();
  }

  /** Returns whether the request is identified by its signature, as an RFC 2136 update is. */
  boolean isSignedUpdate() {
    return false;
  }

  /**
   * Adds what the first round trip must lock or read besides the zone, its domain and the names.
   */
  void addLocks(LockRequest locks) {}

  /** Returns the names to read under the lock of {@code zone}. */
  List<NameAddress> listAddresses(WorkingSet rows, Zone zone) {
    List<NameAddress> addresses = new ArrayList<>();
    for (DnsName name : listNames()) {
      if (name.isWithin(zone.domain())) {
        addresses.add(new NameAddress(zone.generation(), zone.domain().relativize(name)));
      }
    }
    return addresses;
  }

  /** Reads the changes that the request undoes or overtakes. Needs a transaction of its own. */
  void readHistory(WorkingSet rows, Zone zone, WriteTransaction transaction) throws SQLException {}

  /** Throws unless {@code scope}, which limits names or types, allows what the request states. */
  void checkScope(TokenScope scope) {
    throw new WriteException(
        Reason.FORBIDDEN, "A credential that is limited to names or types can only edit records");
  }

  /** Validates the request, and stores its result in {@code rows}. */
  WriteResult executeWrite(WorkingSet rows, QuotaCheck quotas) {
    WriteResult result = validateWrite(rows, quotas);
    if (request.isUnconfirmedActivation()) {
      ZoneRow owner = Ownership.findHiddenOwner(rows, result.zone(), result.account());
      if (owner != null) {
        throw WriteException.createTakeoverError(
            result.change().domain(), owner.zone(), owner.account());
      }
    }
    applyEffects(rows, result);
    storeRequestId(rows, result.change());
    storeResult(rows, result, getUndoneVersion());
    return result;
  }

  /**
   * Returns the result if the credential's scope and quotas allow it. Leaves {@code rows} as is.
   */
  final WriteResult validateWrite(WorkingSet rows, QuotaCheck quotas) {
    WriteResult result = computeResult(rows);
    SecondaryPolicy.checkResult(request, rows, result);
    PresignedPolicy.checkResult(request, rows, result);
    TokenScope scope = request.guard().credential().getScope();
    if (scope.limitsRRsets()) {
      checkResultScope(scope, rows, result);
    }
    quotas.admitWrite(
        request, () -> rows.computeUsageChange(requireNonNull(result.row()), result.records()));
    return result;
  }

  /** Returns the zone and its names after the request. Leaves {@code rows} as is. */
  abstract WriteResult computeResult(WorkingSet rows);

  /** Throws unless {@code scope} allows each difference between {@code rows} and {@code result}. */
  void checkResultScope(TokenScope scope, WorkingSet rows, WriteResult result) {
    AddressedRRsets.listChangedTypes(rows, result)
        .forEach(
            (name, type) ->
                ScopeCheck.checkRRset(scope, result.zone().domain().resolve(name), type));
  }

  /**
   * Modifies the rows that {@code result} does not hold, before that is stored. It may refuse the
   * request until its first modification.
   */
  void applyEffects(WorkingSet rows, WriteResult result) {}

  /** Releases what a copy of the request that made {@code original} has prepared. */
  void discardCopy(WorkingSet rows, Change original) {}

  /** Returns the version whose rollback point the request consumes, or 0. */
  long getUndoneVersion() {
    return 0;
  }

  /** Returns the kind under which the history lists {@code change}. */
  HistoryKind getHistoryKind(Change change) {
    return switch (change.kind()) {
      case CREATE_ZONE -> HistoryKind.CREATE_ZONE;
      case EDIT_RECORDS -> HistoryKind.EDIT_RECORDS;
      case UPDATE_SETTINGS -> HistoryKind.UPDATE_SETTINGS;
      case UPDATE_STATUS -> HistoryKind.UPDATE_STATUS;
      case IMPORT -> HistoryKind.ROLLBACK;
      case REBUILD -> HistoryKind.REBUILD;
      case DELETE_ZONE -> HistoryKind.DELETE_ZONE;
      case UNKNOWN -> throw new IllegalArgumentException("No write makes change=" + change);
    };
  }

  /** Returns the version whose records the zone gets again, or 0. */
  long getRestoredVersion() {
    return 0;
  }

  /** Returns the differences between the live generation and its replacement, if they are known. */
  @Nullable List<RRsetChange> listReplacedRRsets(WorkingSet rows) {
    NetChanges undone = rows.getHistory().findRecentChanges();
    return undone == null ? null : Lists.transform(undone.listDifferences(), RRsetChange::invert);
  }

  /** Counts the differences that {@link #listReplacedRRsets} cannot list, if that is possible. */
  @Nullable ChangeCounts countReplacedRRsets(WorkingSet rows, long newGeneration) {
    return null;
  }

  final void storeRequestId(WorkingSet rows, Change change) {
    RequestId requestId = request.guard().requestId();
    if (requestId != null) {
      rows.putRequestId(change, requestId);
    }
  }

  /** {@code undoneVersion} is the version that the change rolls back, or 0. */
  final void storeResult(WorkingSet rows, WriteResult result, long undoneVersion) {
    Change change = result.change();
    rows.getHistory().putDetails(change, HistoryRecorder.describeChange(this, result, rows));
    rows.appendChange(change);
    ZoneRow row = result.row();
    if (row == null) {
      return;
    }
    Zone zone = row.zone();
    ZoneRow previous = rows.findZone(zone.id());
    if (previous != null
        && (row.isDeleted() || zone.generation() != previous.zone().generation())) {
      rows.retainGeneration(previous, change, undoneVersion);
    }
    if (zone.status().isOwner() && (previous == null || !previous.zone().status().isOwner())) {
      Ownership.displaceOwner(rows, row);
    }
    rows.putZone(row);
    for (NameRecords records : result.records()) {
      SortedMap<Integer, RRset> rrsets = new TreeMap<>();
      records.rrsets().forEach(rrset -> rrsets.put(rrset.type(), rrset));
      rows.putRRsets(new NameAddress(zone.generation(), records.name()), rrsets);
    }
  }
}
