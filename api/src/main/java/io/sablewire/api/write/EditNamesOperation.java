package io.sablewire.api.write;

import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.sablewire.api.limits.QuotaCheck;
import io.sablewire.api.write.WriteRequest.EditNames;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.query.TokenScope;
import io.sablewire.zonedb.write.LockRequest;
import io.sablewire.zonedb.write.SignedUpdates;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.WorkingSet.SavedRequest;
import io.sablewire.zonedb.write.ZoneRow;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** Lets an editor modify names under the domain lock. */
final class EditNamesOperation extends WriteOperation<EditNames> {
  EditNamesOperation(EditNames request) {
    super(request);
  }

  @Override
  Collection<DnsName> listNames() {
    return request.names();
  }

  @Override
  long countDataBytes() {
    return request.requestBytes();
  }

  @Override
  boolean isSignedUpdate() {
    return request.editor() instanceof SingleUseEditor;
  }

  @Override
  void addLocks(LockRequest locks) {
    if (request.editor() instanceof SingleUseEditor editor) {
      locks.requestIds().add(editor.getSignature().requestId());
      locks.signedUpdateIds().add(editor.getSignature().requestId());
    } else if (request.editor() instanceof RecordIdEditor editor) {
      locks.recordIds().addAll(editor.getRecordIds());
    }
  }

  /** The editor's RRsets are known only in {@link #checkResultScope}. */
  @Override
  void checkScope(TokenScope scope) {}

  @Override
  WriteResult executeWrite(WorkingSet rows, QuotaCheck quotas) {
    WriteResult original =
        request.editor() instanceof SingleUseEditor editor
            ? replaySignedUpdate(rows, editor)
            : null;
    return original != null ? original : super.executeWrite(rows, quotas);
  }

  /**
   * Returns or throws the outcome that {@code request} already has. Returns null if it has none.
   */
  private @Nullable WriteResult replaySignedUpdate(WorkingSet rows, SingleUseEditor editor) {
    ResultFactory results = new ResultFactory(rows);
    UUID requestId = editor.getSignature().requestId();
    SavedRequest saved = rows.findSavedRequest(requestId);
    SignedUpdates.Outcome outcome = rows.findUpdateOutcome(requestId);
    if (saved != null || (outcome != null && outcome.isSaved())) {
      editor.checkCopy(copyNames(results, results.getZone(request.target()).zone()));
    }
    if (saved != null) {
      return new WriteResult(saved.change(), results.getZone(request.target()), List.of());
    }
    if (outcome != null) {
      // A refusal, or a change that has expired, which it does only after the edge store has it.
      throw editor.createOutcomeException(outcome);
    }
    return null;
  }

  @Override
  WriteResult computeResult(WorkingSet rows) {
    ResultFactory results = new ResultFactory(rows);
    ZoneRow row = results.getZone(request.target());
    Zone zone = row.zone();

    Map<DnsName, SortedMap<Integer, RRset>> editable = copyNames(results, zone);
    if (request.editor() instanceof RecordIdEditor editor) {
      editor.setIdentities(rows.findIdentities(zone.id(), editor.getRecordIds()));
    }
    request.editor().editNames(zone, rows.getVersion(zone.domain()).number(), editable);
    Map<DnsName, SortedMap<Integer, RRset>> edited = new TreeMap<>(editable);
    Set<Integer> types = new TreeSet<>();
    editable.forEach(
        (name, after) -> {
          SortedMap<Integer, RRset> before = results.copyRRsets(zone, name);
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
    return results.createEditResult(row, edited, types);
  }

  private Map<DnsName, SortedMap<Integer, RRset>> copyNames(ResultFactory results, Zone zone) {
    return Maps.toMap(request.names(), name -> results.copyRRsets(zone, name));
  }

  @Override
  void checkResultScope(TokenScope scope, WorkingSet rows, WriteResult result) {
    super.checkResultScope(scope, rows, result);
    if (request.editor() instanceof RecordIdEditor editor) {
      DnsName domain = result.zone().domain();
      editor
          .getIdUpdates()
          .getKeys()
          .forEach(key -> ScopeCheck.checkRRset(scope, domain.resolve(key.name()), key.type()));
    }
  }

  @Override
  void applyEffects(WorkingSet rows, WriteResult result) {
    AddressedRRsets.storeTypes(rows, result.change(), listEditedTypes(rows, result));
    if (request.editor() instanceof RecordIdEditor editor) {
      rows.updateRecordIds(editor.getIdUpdates());
    }
    if (request.editor() instanceof SingleUseEditor editor) {
      rows.putSignedUpdate(result.change(), editor.getSignature());
    }
  }

  private SetMultimap<NameKey, Integer> listEditedTypes(WorkingSet rows, WriteResult result) {
    SetMultimap<NameKey, Integer> types = AddressedRRsets.listChangedTypes(rows, result);
    // A credential that is limited to types must not keep an import from writing the others.
    TokenScope scope = request.guard().credential().getScope();
    request
        .editor()
        .forEachAddressedRRset(
            (name, type) -> {
              if (type != Type.ANY || scope.allowsType(Type.ANY)) {
                types.put(result.change().domain().relativize(name), type);
              }
            });
    return types;
  }
}
