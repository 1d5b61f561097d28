package io.sablewire.api.write;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.sablewire.api.limits.QuotaCheck;
import io.sablewire.api.limits.QuotaTracker;
import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest.AcceptHistory;
import io.sablewire.api.write.WriteRequest.CreateZone;
import io.sablewire.api.write.WriteRequest.DeleteZone;
import io.sablewire.api.write.WriteRequest.DryRun;
import io.sablewire.api.write.WriteRequest.EditNames;
import io.sablewire.api.write.WriteRequest.PatchRRsets;
import io.sablewire.api.write.WriteRequest.RRsetPatch;
import io.sablewire.api.write.WriteRequest.Rebuild;
import io.sablewire.api.write.WriteRequest.RestoreZone;
import io.sablewire.api.write.WriteRequest.Revert;
import io.sablewire.api.write.WriteRequest.RollBack;
import io.sablewire.api.write.WriteRequest.SwitchGeneration;
import io.sablewire.api.write.WriteRequest.UpdateZone;
import io.sablewire.api.write.WriteRequest.ZoneWrite;
import io.sablewire.core.dnssec.ForeignKeys;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.Change.Kind;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.recordid.RetainedRecordIds;
import io.sablewire.zonedb.write.NameAddress;
import io.sablewire.zonedb.write.RequestId;
import io.sablewire.zonedb.write.SignedUpdates;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.WorkingSet.SavedRequest;
import io.sablewire.zonedb.write.ZoneRow;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * Validates requests and applies them to a working set, without I/O. A request that throws has
 * modified nothing, so it needs no savepoint and cannot fail the others in its transaction.
 */
final class RequestExecutor {
  private static final SecureRandom SEEDS = new SecureRandom();
  private static final ThreadLocal<SplittableRandom> TOKENS =
      ThreadLocal.withInitial(() -> new SplittableRandom(SEEDS.nextLong()));

  private final WorkingSet rows;
  private final QuotaCheck quotas;

  /** That of the last {@link #switchGeneration}, whose result is applied next. */
  private JobCommit.@Nullable LastRound lastRound;

  /** Creates an executor for requests of the operator, to which no quota applies. */
  RequestExecutor(WorkingSet rows) {
    this(rows, new QuotaCheck(new QuotaTracker(), 0));
  }

  RequestExecutor(WorkingSet rows, QuotaCheck quotas) {
    this.quotas = quotas;
    this.rows = rows;
  }

  /** Returns the absolute names that {@code request} reads. */
  static Collection<DnsName> getNames(WriteRequest request) {
    return switch (request) {
      case PatchRRsets patch -> Lists.transform(patch.patches(), RRsetPatch::name);
      case EditNames edit -> edit.names();
      case Revert revert ->
          Lists.transform(revert.changes(), change -> revert.domain().resolve(change.name()));
      case DryRun dryRun -> getNames(dryRun.request());
      case CreateZone _, AcceptHistory _, UpdateZone _, DeleteZone _ -> List.of();
      case Rebuild _, SwitchGeneration _, RollBack _, RestoreZone _ -> List.of();
    };
  }

  /** Returns the saved request with the id of {@code request}, whose reply no check may prevent. */
  static @Nullable SavedRequest findOriginal(WriteRequest request, WorkingSet rows) {
    RequestId requestId = request.guard().requestId();
    return requestId == null || request instanceof DryRun
        ? null
        : rows.findSavedRequest(requestId.id());
  }

  /** Executes a request whose domain is locked and whose names are read, unless it is a copy. */
  WriteResult executeRequest(WriteRequest request) {
    SavedRequest saved = findOriginal(request, rows);
    if (saved != null) {
      return replayResult(request, requireNonNull(request.guard().requestId()), saved);
    }
    ScopeCheck.checkRequest(request);
    try {
      if (request instanceof RestoreZone restore) {
        return restoreZone(restore);
      }
      if (request instanceof EditNames edit && edit.editor() instanceof SingleUseEditor editor) {
        WriteResult original = replaySignedUpdate(edit, editor);
        if (original != null) {
          return original;
        }
      }
      WriteResult result = computeResult(request);
      ScopeCheck.checkResult(request, result, rows);
      quotas.admitWrite(
          request, () -> rows.computeUsageChange(requireNonNull(result.row()), result.records()));
      if (!(request instanceof DryRun)) {
        applyResult(request, result);
      }
      return result;
    } catch (InvalidInputException e) {
      throw new WriteException(Reason.INVALID, String.valueOf(e.getMessage()), e);
    }
  }

  /** Returns the original change with the zone's current row. */
  private WriteResult replayResult(WriteRequest request, RequestId requestId, SavedRequest saved) {
    Change change = saved.change();
    if (!requestId.matchesFingerprint(saved.fingerprint())) {
      throw new WriteException(
          Reason.INVALID,
          "The Idempotency-Key belongs to a different request, which was saved as version %d"
              .formatted(change.version().number()));
    }
    ZoneRow row = requireNonNull(rows.findZone(change.zoneId()));
    if (request instanceof SwitchGeneration switching
        && rows.attachGeneration(switching.generation(), change.zoneId())) {
      rows.retireGeneration(switching.generation(), change.zoneId());
    }
    return new WriteResult(change, row.withVersion(change.version().number()), List.of());
  }

  private WriteResult computeResult(WriteRequest request) {
    return switch (request) {
      case CreateZone create -> createZone(create);
      case AcceptHistory accept -> acceptHistory(accept);
      case UpdateZone update ->
          updateZone(
              getZone(update),
              update.status() == null ? Kind.UPDATE_SETTINGS : Kind.UPDATE_STATUS,
              Objects.requireNonNullElse(update.status(), getZone(update).zone().status()),
              update.settings());
      case SwitchGeneration switching -> switchGeneration(getZone(switching), switching);
      case RollBack rollback -> {
        WriteResult result = rollBack(getZone(rollback), getPoint(rollback, rollback.version()));
        JobCommit.checkJob(rows, rollback.target().zoneId(), rollback.job());
        if (!rollback.skipsRecordIds()) {
          checkRecordIdCount(rollback.target().zoneId(), rollback.version());
        }
        yield result;
      }
      case RestoreZone _ -> throw new IllegalArgumentException("RestoreZone has no dry run");
      case DeleteZone delete -> createResult(getZone(delete).toTombstone(), Kind.DELETE_ZONE);
      case Rebuild rebuild -> createResult(getZone(rebuild), Kind.REBUILD);
      case PatchRRsets patch -> patchRRsets(getZone(patch), patch.patches());
      case Revert revert -> patchRRsets(getZone(revert), RevertStep.createPatches(revert, rows));
      case EditNames edit -> editNames(getZone(edit), edit);
      case DryRun dryRun -> computeResult(dryRun.request());
    };
  }

  /** Modifies the working set. Only its first steps can refuse the request. */
  private void applyResult(WriteRequest request, WriteResult result) {
    Change change = result.change();
    if (request.isUnconfirmedActivation()) {
      ZoneRow owner = findHiddenOwner(result.zone(), result.account());
      if (owner != null) {
        throw WriteException.createTakeoverError(change.domain(), owner.zone(), owner.account());
      }
    }
    if (request instanceof SwitchGeneration switching
        && !rows.isLoaded(switching.generation(), switching.rrsetCount())) {
      throw new WriteException(
          Reason.CONFLICT,
          "The database has lost records of the import into generation=%d; upload the zone file again"
              .formatted(switching.generation()));
    }
    if (request instanceof SwitchGeneration switching
        && switching.replacesRecords()
        && !rows.attachGeneration(switching.generation(), change.zoneId())) {
      throw new WriteException(
          Reason.CONFLICT,
          "The import into generation=%d has expired; upload the zone file again"
              .formatted(switching.generation()));
    }
    JobCommit.endJobs(rows, request, change, lastRound);
    if (request instanceof AcceptHistory accept) {
      rows.putAcceptedToken(accept.domain(), accept.edgeVersion().historyToken());
      // Any of the zones may have had a discarded change, whose version must fail If-Match.
      for (ZoneRow row : rows.getLiveZones(accept.domain())) {
        rows.putZone(row.skipToVersion(result.getVersion()));
      }
    }
    AddressedRRsets.recordRequest(rows, request, result);
    if (request instanceof EditNames edit) {
      if (edit.editor() instanceof RecordIdEditor editor) {
        rows.updateRecordIds(editor.getIdUpdates());
      }
      if (edit.editor() instanceof SingleUseEditor editor) {
        rows.putSignedUpdate(change, editor.getSignature());
      }
    }
    RequestId requestId = request.guard().requestId();
    if (requestId != null) {
      rows.putRequestId(change, requestId);
    }
    if (request instanceof RollBack rollback) {
      rows.attachRollbackPoint(getPoint(rollback, rollback.version()));
      if (rollback.skipsRecordIds()) {
        rows.skipRecordIds(change.zoneId());
      }
    }
    if (request instanceof SwitchGeneration switching) {
      request = switching.withDifferences(requireNonNull(lastRound).differences());
    }
    storeResult(request, result, request instanceof RollBack rollback ? rollback.version() : 0);
  }

  /** {@code undoneVersion} is the version that the change rolls back, or 0. */
  private void storeResult(WriteRequest request, WriteResult result, long undoneVersion) {
    Change change = result.change();
    rows.getHistory().putDetails(change, HistoryRecorder.describeChange(request, result, rows));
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
      for (ZoneRow other : rows.getLiveZones(zone.domain())) {
        if (other.zone().status().isOwner()) {
          rows.putZone(
              other
                  .withState(ZoneStatus.MOVED, other.zone().settings())
                  .withVersion(row.version()));
        }
      }
    }
    rows.putZone(row);
    for (NameRecords records : result.records()) {
      SortedMap<Integer, RRset> rrsets = new TreeMap<>();
      records.rrsets().forEach(rrset -> rrsets.put(rrset.type(), rrset));
      rows.putRRsets(new NameAddress(zone.generation(), records.name()), rrsets);
    }
  }

  /** Returns the zone of another account that loses names if {@code zone} becomes the owner. */
  private @Nullable ZoneRow findHiddenOwner(Zone zone, String account) {
    return rows.getLiveZones(zone.domain()).stream()
        .filter(other -> other.zone().status().isOwner())
        .findAny()
        .or(() -> rows.findOwnerAbove(zone.domain()))
        .filter(owner -> !owner.account().equals(account))
        .orElse(null);
  }

  /** The result's records are the names of the job's last round, in the new generation. */
  private WriteResult switchGeneration(ZoneRow live, SwitchGeneration request) {
    JobCommit.checkJob(rows, live.zone().id(), request.job());
    JobCommit.LastRound round = JobCommit.computeLastRound(rows, live.zone(), request);
    lastRound = round;
    ZoneRow row =
        request.replacesRecords()
            ? live.withGeneration(request.generation(), request.rrsetCount())
            : live;
    WriteResult result = updateZone(row, Kind.IMPORT, row.zone().status(), round.settings());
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

  private WorkingSet.RollbackPoint getPoint(ZoneWrite request, long version) {
    long zoneId = request.target().zoneId();
    WorkingSet.RollbackPoint point = rows.findRollbackPoint(zoneId, version);
    if (point == null) {
      throw new WriteException(
          Reason.NOT_FOUND,
          "Zone id=%d has no rollback point at version=%d; it has expired or been used, or that change was no import or deletion"
              .formatted(zoneId, version));
    }
    return point;
  }

  private void checkRecordIdCount(long zoneId, long version) {
    if (rows.getRecordIdCount(zoneId, version) > RetainedRecordIds.MAX_ROLLBACK_ROW_COUNT) {
      throw new WriteException(
          Reason.CONFLICT,
          "The rollback to version=%d would rewrite more than %d Cloudflare record ids; nothing was changed. To restore the records but not their ids, comments and tags, repeat it with \"skip_record_ids\": true (--skip-record-ids)"
              .formatted(version, RetainedRecordIds.MAX_ROLLBACK_ROW_COUNT));
    }
  }

  private WriteResult rollBack(ZoneRow row, WorkingSet.RollbackPoint point) {
    return updateZone(
        row.withGeneration(point.generation(), point.rrsetCount()),
        Kind.IMPORT,
        row.zone().status(),
        ZoneSettings.parse(point.undoSettings()).toStoredJson());
  }

  /**
   * Builders take a deletion as final, so the records get a new zone: a creation, an import and
   * perhaps an activation. Nothing can refuse the request once the creation is stored.
   */
  private WriteResult restoreZone(RestoreZone request) {
    ZoneRow deleted = getZone(request);
    Zone zone = deleted.zone();
    WorkingSet.RollbackPoint point = getPoint(request, request.version());
    WriteResult creation =
        createZone(
            new CreateZone(
                zone.domain(),
                deleted.account(),
                ZoneStatus.PENDING,
                zone.settings().toStoredJson()));
    boolean becomesOwner =
        request.restoresStatus()
            && zone.status().isOwner()
            && findHiddenOwner(zone, deleted.account()) == null;

    quotas.admitWrite(
        request,
        () ->
            rows.computeUsageChange(
                requireNonNull(creation.row())
                    .withGeneration(point.generation(), point.rrsetCount()),
                List.of()));
    if (request.skipsRecordIds()) {
      rows.skipRecordIds(creation.zone().id());
    } else {
      checkRecordIdCount(zone.id(), request.version());
    }
    storeResult(request, creation, 0);
    // The deleted zone's secondaries must take the restored one as newer.
    rows.putZone(requireNonNull(creation.row()).withSerial(zone.serial()));
    rows.attachRollbackPoint(point);
    rows.moveRecordIds(zone.id(), creation.zone().id());
    List<Change> precedingChanges = Lists.newArrayList(creation.change());
    WriteResult result = rollBack(requireNonNull(creation.row()), point);
    storeResult(request, result, request.version());
    if (becomesOwner) {
      precedingChanges.add(result.change());
      result =
          createResult(
              requireNonNull(result.row()).withState(zone.status(), result.zone().settings()),
              Kind.UPDATE_STATUS);
      storeResult(request, result, 0);
    }
    RequestId requestId = request.guard().requestId();
    if (requestId != null) {
      rows.putRequestId(result.change(), requestId);
    }
    return new WriteResult(result.change(), result.row(), List.of(), precedingChanges);
  }

  private ZoneRow getZone(ZoneWrite request) {
    ZoneTarget target = request.target();
    ZoneRow row = rows.findZone(target.zoneId());
    if (row == null
        || !target.matchesAccount(row)
        || row.isDeleted() != (request instanceof RestoreZone)) {
      throw new WriteException(
          Reason.NOT_FOUND, "Zone %d does not exist".formatted(target.zoneId()));
    }
    target.checkIfMatch(row.version(), rows.getVersion(row.zone().domain()).number());
    // A skip by another zone of the domain leaves this zone's version below the lost ones.
    Long ifMatchVersion = target.ifMatchVersion();
    if (ifMatchVersion != null
        && ifMatchVersion > row.version()
        && ifMatchVersion < rows.getSkipEndVersion(row.zone().domain())) {
      throw new WriteException(
          Reason.PRECONDITION_FAILED,
          "The database may have lost version %d; zone %d last changed at version %d"
              .formatted(ifMatchVersion, target.zoneId(), row.version()));
    }
    return row;
  }

  private WriteResult createZone(CreateZone request) {
    for (ZoneRow other : rows.getLiveZones(request.domain())) {
      if (other.account().equals(request.account())) {
        throw new WriteException(
            Reason.CONFLICT,
            "Account '%s' already has the zone %s with id %d"
                .formatted(request.account(), request.domain(), other.zone().id()));
      }
    }
    long id = rows.allocateZoneId(request.domain());
    ZoneSettings settings =
        ZoneSettings.DEFAULTS.applyPatch(
            KeyPolicy.resolvePatch(request.domain(), ZoneSettings.DEFAULTS, request.settings()));
    Zone zone = new Zone(id, request.domain(), request.status(), settings, id, 0);
    return createResult(new ZoneRow(zone, request.account(), 0, 0, false), Kind.CREATE_ZONE);
  }

  private WriteResult acceptHistory(AcceptHistory request) {
    DomainVersion current = rows.getVersion(request.domain());
    long number =
        Math.addExact(
            Math.max(
                current.number() + rows.getSkipCount(request.domain()),
                request.edgeVersion().number()),
            1);
    ZoneRow row =
        rows.getLiveZones(request.domain()).stream()
            .max(Comparator.comparing(candidate -> candidate.zone().status().isOwner()))
            .map(candidate -> SerialPolicy.acceptFork(candidate, request, number))
            .orElse(null);
    Change change =
        new Change(
            request.domain(),
            createVersion(number),
            current.historyToken(),
            // A move reads a change's partition from its zone id.
            row == null ? Partitions.getPartition(request.domain()) : row.zone().id(),
            Kind.REBUILD,
            List.of(),
            List.of(),
            List.of());
    return new WriteResult(change, row, List.of());
  }

  private WriteResult updateZone(ZoneRow row, Kind kind, ZoneStatus status, ObjectNode given) {
    ObjectNode patch = KeyPolicy.resolvePatch(row.zone().domain(), row.zone().settings(), given);
    return createResult(
        row.withState(status, row.zone().settings().applyPatch(patch)),
        kind,
        List.of(),
        Set.of(),
        ImmutableList.copyOf(patch.fieldNames()));
  }

  private WriteResult patchRRsets(ZoneRow row, List<RRsetPatch> patches) {
    Map<DnsName, SortedMap<Integer, RRset>> edited = new TreeMap<>();
    Set<Map.Entry<DnsName, Integer>> patchedRRsets = new HashSet<>();
    Set<Integer> types = new TreeSet<>();
    for (RRsetPatch patch : patches) {
      if (!patchedRRsets.add(Map.entry(patch.name(), patch.type()))) {
        throw new InvalidInputException(
            "The %s RRset at %s appears more than once"
                .formatted(Type.string(patch.type()), patch.name()));
      }
      SortedMap<Integer, RRset> rrsets =
          edited.computeIfAbsent(patch.name(), name -> copyRRsets(row.zone(), name));
      if (patch.rrset() != null) {
        rrsets.merge(patch.type(), patch.rrset(), patch::mergeRRsets);
      } else if (patch.name().equals(row.zone().domain())
          && (patch.type() == Type.SOA || patch.type() == Type.NS)) {
        throw new InvalidInputException(
            "The apex %s RRset of %s cannot be deleted: it comes from the zone's settings"
                .formatted(Type.string(patch.type()), patch.name()));
      } else {
        rrsets.remove(patch.type());
      }
      types.add(patch.type());
    }
    return createEditResult(row, edited, types);
  }

  private WriteResult editNames(ZoneRow row, EditNames request) {
    Zone zone = row.zone();

    Map<DnsName, SortedMap<Integer, RRset>> editable = copyNames(zone, request);
    if (request.editor() instanceof RecordIdEditor editor) {
      editor.setIdentities(rows.findIdentities(zone.id(), editor.getRecordIds()));
    }
    request.editor().editNames(zone, rows.getVersion(zone.domain()).number(), editable);
    Map<DnsName, SortedMap<Integer, RRset>> edited = new TreeMap<>(editable);
    Set<Integer> types = new TreeSet<>();
    editable.forEach(
        (name, after) -> {
          SortedMap<Integer, RRset> before = copyRRsets(zone, name);
          for (int type : Sets.union(before.keySet(), after.keySet())) {
            if (!Objects.equals(before.get(type), after.get(type))) {
              types.add(type);
            }
          }
        });
    // Unchanged names are listed too, because an open import keeps them as they are.
    if (types.isEmpty() && !editable.isEmpty()) {
      types.add(Type.ANY);
    }
    return createEditResult(row, edited, types);
  }

  /**
   * Returns or throws the outcome that {@code request} already has. Returns null if it has none.
   */
  private @Nullable WriteResult replaySignedUpdate(EditNames request, SingleUseEditor editor) {
    UUID requestId = editor.getSignature().requestId();
    SavedRequest saved = rows.findSavedRequest(requestId);
    SignedUpdates.Outcome outcome = rows.findUpdateOutcome(requestId);
    if (saved != null || (outcome != null && outcome.isSaved())) {
      editor.checkCopy(copyNames(getZone(request).zone(), request));
    }
    if (saved != null) {
      return new WriteResult(saved.change(), getZone(request), List.of());
    }
    if (outcome != null) {
      // A refusal, or a change that has expired, which it does only after the edge store has it.
      throw editor.createOutcomeException(outcome);
    }
    return null;
  }

  private Map<DnsName, SortedMap<Integer, RRset>> copyNames(Zone zone, EditNames request) {
    return Maps.toMap(request.names(), name -> copyRRsets(zone, name));
  }

  private SortedMap<Integer, RRset> copyRRsets(Zone zone, DnsName name) {
    return rows.copyRRsets(new NameAddress(zone.generation(), zone.domain().relativize(name)));
  }

  private WriteResult createEditResult(
      ZoneRow row, Map<DnsName, SortedMap<Integer, RRset>> edited, Set<Integer> types) {
    DnsName domain = row.zone().domain();
    List<NameRecords> names = new ArrayList<>(edited.size());
    edited.forEach(
        (name, rrsets) -> {
          NameKey key = domain.relativize(name);
          names.add(new NameRecords(key, List.copyOf(rrsets.values())));
          names
              .getLast()
              .validateEdit(
                  domain,
                  () -> new NameRecords(key, List.copyOf(copyRRsets(row.zone(), name).values())));
          ForeignKeys.checkEdit(
              row.zone(), names.getLast(), () -> copyRRsets(row.zone(), name).get(Type.DNSKEY));
        });
    return createResult(row, Kind.EDIT_RECORDS, names, types, List.of());
  }

  private WriteResult createResult(ZoneRow row, Kind kind) {
    return createResult(row, kind, List.of(), Set.of(), List.of());
  }

  private WriteResult createResult(
      ZoneRow row, Kind kind, List<NameRecords> names, Set<Integer> types, List<String> settings) {
    DomainVersion current = rows.getVersion(row.zone().domain());
    long skipCount = rows.getSkipCount(row.zone().domain());
    DomainVersion next = createVersion(current.number() + skipCount + 1);
    Change change =
        new Change(
            row.zone().domain(),
            skipCount > 0 ? next.markSkip() : next,
            current.historyToken(),
            row.zone().id(),
            kind,
            Lists.transform(names, NameRecords::name),
            List.copyOf(types),
            settings,
            kind == Kind.CREATE_ZONE || kind == Kind.UPDATE_STATUS ? row.zone().status() : null);
    checkNotifyTargets(row.zone(), change);
    long serial = SerialPolicy.computeSerial(rows, row.zone(), change);
    return new WriteResult(
        change, row.withVersion(change.version().number()).withSerial(serial), names);
  }

  /** Secondaries could not give the answers of a zone that is flattened. */
  private static void checkNotifyTargets(Zone zone, Change change) {
    if ((change.kind() == Kind.CREATE_ZONE
            || change.settingNames().contains(Setting.FLATTEN_CNAMES.toString())
            || change.settingNames().contains(Setting.NOTIFY_TARGETS.toString()))
        && !zone.settings().getValue(Setting.NOTIFY_TARGETS, Setting.Input.NONE).isEmpty()
        && zone.settings().getValue(Setting.FLATTEN_CNAMES, Setting.Input.QUERY).booleanValue()) {
      throw new InvalidInputException(
          "A zone with flatten_cnames cannot be transferred, so it cannot have notify_targets");
    }
  }

  /** Token 0 is reserved for version 0. */
  private static DomainVersion createVersion(long number) {
    return new DomainVersion(number, requireNonNull(TOKENS.get()).nextLong(1, Long.MAX_VALUE));
  }
}
