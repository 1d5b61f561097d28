package io.sablewire.api.explain;

import com.google.common.collect.Maps;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteResult;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.compile.Compiler;
import io.sablewire.core.dnssec.KeySet;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneTraits;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.zonedb.snapshot.PostgresSnapshot;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the keys in a dry run's scope before and after it. The edge store equals the compiled
 * database, so their difference is what the builder would write for this change alone. Other writes
 * may be saved between the dry run and the snapshot, so the change is applied again to the latter.
 */
public final class ChangeExplainer {
  private static final String UNCHANGED = "unchanged";
  private static final long MAX_READ_BYTES = 64L << 20;

  private final PostgresSnapshot snapshot;
  private final WriteRequest write;
  private final WriteResult dryRun;
  private final ZoneSnapshot.DomainRow domain;
  private final Zone oldZone;
  private final Zone newZone;
  private final List<Explanation.Key> keys = new ArrayList<>();

  private ChangeExplainer(PostgresSnapshot snapshot, WriteRequest write, WriteResult dryRun) {
    this.write = write;
    this.snapshot = snapshot;
    this.dryRun = dryRun;
    domain = snapshot.readDomain(dryRun.change().domain());
    oldZone =
        domain
            .findZone(dryRun.zone().id())
            .orElseThrow(() -> new ApiException(404, "The zone was deleted during the request"));
    Change change = dryRun.change();
    newZone =
        oldZone.withState(
            change.kind() == Change.Kind.UPDATE_STATUS ? dryRun.zone().status() : oldZone.status(),
            // Not the request's patch, which lacks the deployment's defaults.
            oldZone
                .settings()
                .applyPatch(dryRun.zone().settings().createUndoPatch(change.settingNames())));
  }

  /** Blocks on {@code snapshot}. */
  public static Explanation explainChange(
      PostgresSnapshot snapshot, WriteRequest write, WriteResult dryRun) {
    return new ChangeExplainer(snapshot, write, dryRun).createExplanation();
  }

  private Explanation createExplanation() {
    ScopeKind scope = BuildPlanner.TARGETED.classifyChange(dryRun.change()).kind();
    addDomainKey(scope);
    if (scope == ScopeKind.PURGE) {
      String start = EdgeKeys.getZoneRange(oldZone.id()).from().toHex();
      keys.add(
          new Explanation.Key("zone", domain.domain().toString(), "delete_range", start, null));
    } else {
      Map<NameKey, NameRecords> stored = readNames(scope);
      Map<NameKey, NameRecords> edited = applyPatches(stored);
      if (scope.includes(ScopeKind.NAMES_AND_METADATA)) {
        addMetadataKey(edited.values());
      }
      addNameKeys(stored, edited);
    }
    return new Explanation(
        scope,
        describeScope(scope, dryRun.change()),
        domain.version().number(),
        keys.stream().filter(key -> !key.action().equals(UNCHANGED)).count(),
        keys);
  }

  private void addDomainKey(ScopeKind scope) {
    List<Zone> newZones = new ArrayList<>(domain.zones());
    newZones.remove(oldZone);
    if (scope != ScopeKind.PURGE && newZone.status().isOwner()) {
      newZones = List.of(newZone);
    }
    addKey(
        "domain",
        domain.domain(),
        EdgeKeys.getDomainKey(domain.domain()),
        Compiler.compileDomain(domain.zones()),
        Compiler.compileDomain(newZones));
  }

  private void addMetadataKey(Collection<NameRecords> edited) {
    ZoneTraits oldTraits = snapshot.probeTraits(List.of(oldZone.generation())).getFirst();
    ZoneTraits newTraits =
        snapshot.probeTraitsExcluding(oldZone.generation(), dryRun.change().names());
    for (NameRecords records : edited) {
      newTraits = newTraits.include(records);
    }
    addKey(
        "metadata",
        domain.domain(),
        EdgeKeys.getMetadataKey(oldZone.id()),
        Compiler.compileMetadata(oldZone, oldTraits),
        Compiler.compileMetadata(newZone, newTraits));
  }

  /** Returns the names in {@code scope} in key order, those without records included. */
  private Map<NameKey, NameRecords> readNames(ScopeKind scope) {
    SortedSet<NameKey> names = new TreeSet<>(dryRun.change().names());
    if (scope.includes(ScopeKind.APEX_AND_METADATA)) {
      names.add(NameKey.APEX);
    }
    ZoneSnapshot.NameQuery query = new ZoneSnapshot.NameQuery(oldZone.generation(), names);
    Map<NameKey, NameRecords> stored =
        Maps.uniqueIndex(
            snapshot.readNames(List.of(query), MAX_READ_BYTES).getFirst(), NameRecords::name);
    return Maps.toMap(names, name -> stored.getOrDefault(name, new NameRecords(name, List.of())));
  }

  /** Returns the new records of the edited names. */
  private Map<NameKey, NameRecords> applyPatches(Map<NameKey, NameRecords> stored) {
    Map<NameKey, Map<Integer, RRset>> drafts = new HashMap<>();
    if (write instanceof WriteRequest.PatchRRsets edit) {
      for (WriteRequest.RRsetPatch patch : edit.patches()) {
        patch.applyTo(
            drafts.computeIfAbsent(
                domain.domain().relativize(patch.name()),
                name ->
                    new TreeMap<>(
                        Maps.uniqueIndex(
                            Objects.requireNonNull(stored.get(name)).rrsets(), RRset::type))));
      }
    }
    Map<NameKey, NameRecords> edited = new HashMap<>();
    drafts.forEach(
        (name, rrsets) -> edited.put(name, new NameRecords(name, List.copyOf(rrsets.values()))));
    edited.forEach(
        (name, records) ->
            records.validateEdit(domain.domain(), () -> Objects.requireNonNull(stored.get(name))));
    return edited;
  }

  private void addNameKeys(Map<NameKey, NameRecords> stored, Map<NameKey, NameRecords> edited) {
    for (NameRecords oldRecords : stored.values()) {
      NameKey name = oldRecords.name();
      addKey(
          "name",
          domain.domain().resolve(name),
          EdgeKeys.getNameKey(oldZone.id(), name),
          Compiler.compileOwner(oldZone, oldRecords),
          Compiler.compileOwner(newZone, edited.getOrDefault(name, oldRecords)));
    }
  }

  private void addKey(
      String kind, DnsName name, Bytes key, @Nullable Bytes oldValue, @Nullable Bytes newValue) {
    boolean isUnchanged = Objects.equals(oldValue, newValue);
    String action = isUnchanged ? UNCHANGED : newValue == null ? "delete" : "put";
    // The apex of a signed zone holds its encrypted keys.
    boolean hasKeys =
        key.equals(EdgeKeys.getNameKey(newZone.id(), NameKey.APEX))
            && KeySet.find(newZone.settings()) != null;
    Bytes value = isUnchanged || hasKeys ? null : newValue;
    keys.add(new Explanation.Key(kind, name.toString(), action, key.toHex(), value));
  }

  private static String describeScope(ScopeKind scope, Change change) {
    boolean isEdit = change.kind() == Change.Kind.EDIT_RECORDS;
    String settings = String.join(", ", change.settingNames());
    return switch (scope) {
      case NAMES ->
          isEdit
              ? "A name key depends only on the records at that name."
              : "No edge key depends on the settings [%s].".formatted(settings);
      case NAMES_AND_METADATA -> {
        if (isEdit) {
          yield "The edit touches a wildcard, NS or DNAME record, and the metadata key records whether the zone has any.";
        }
        yield change.kind() == Change.Kind.UPDATE_STATUS
            ? "Zones are built whatever their status, so no name key depends on it."
            : "Edge nodes apply the settings [%s] at query time from the metadata key."
                .formatted(settings);
      }
      case APEX_AND_METADATA ->
          "The settings [%s] include one that defines the apex SOA, NS or DNSKEY records."
              .formatted(settings);
      case FULL ->
          "A rebuild compares every name with the edge store and writes only the keys that have drifted. They are not listed here.";
      case PURGE -> "Deleting a zone removes all its keys.";
    };
  }
}
