package io.sablewire.api.explain;

import com.google.common.collect.Maps;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.write.WriteResult;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.compile.Compiler;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneTraits;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.zonedb.snapshot.PostgresSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the keys in a dry run's scope before and after it. The edge store equals the compiled
 * database, so their difference is what the builder would write for this change alone.
 */
public final class ChangeExplainer {
  private static final String UNCHANGED = "unchanged";
  private static final long MAX_READ_BYTES = 64L << 20;

  private final PostgresSnapshot snapshot;
  private final WriteResult dryRun;
  private final ZoneSnapshot.DomainRow domain;
  private final Zone oldZone;
  private final List<Explanation.Key> keys = new ArrayList<>();

  private ChangeExplainer(PostgresSnapshot snapshot, WriteResult dryRun) {
    this.snapshot = snapshot;
    this.dryRun = dryRun;
    domain = snapshot.readDomain(dryRun.change().domain());
    oldZone =
        domain
            .findZone(dryRun.zone().id())
            .orElseThrow(() -> new ApiException(404, "The zone was deleted during the request"));
  }

  /** Blocks on {@code snapshot}. */
  public static Explanation explainChange(PostgresSnapshot snapshot, WriteResult dryRun) {
    return new ChangeExplainer(snapshot, dryRun).createExplanation();
  }

  private Explanation createExplanation() {
    ScopeKind scope = BuildPlanner.TARGETED.classifyChange(dryRun.change()).kind();
    addDomainKey(scope);
    if (scope == ScopeKind.PURGE) {
      String start = EdgeKeys.getZoneRange(oldZone.id()).from().toHex();
      keys.add(
          new Explanation.Key("zone", domain.domain().toString(), "delete_range", start, null));
    } else {
      if (scope.includes(ScopeKind.NAMES_AND_METADATA)) {
        addMetadataKey();
      }
      addNameKeys(scope);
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
    if (scope != ScopeKind.PURGE && dryRun.zone().status().isOwner()) {
      newZones = List.of(dryRun.zone());
    }
    addKey(
        "domain",
        domain.domain(),
        EdgeKeys.getDomainKey(domain.domain()),
        Compiler.compileDomain(domain.zones()),
        Compiler.compileDomain(newZones));
  }

  private void addMetadataKey() {
    ZoneTraits oldTraits = snapshot.probeTraits(List.of(oldZone.generation())).getFirst();
    ZoneTraits newTraits =
        snapshot.probeTraitsExcluding(oldZone.generation(), dryRun.change().names());
    for (NameRecords records : dryRun.records()) {
      newTraits = newTraits.include(records);
    }
    addKey(
        "metadata",
        domain.domain(),
        EdgeKeys.getMetadataKey(oldZone.id()),
        Compiler.compileMetadata(oldZone, oldTraits),
        Compiler.compileMetadata(dryRun.zone(), newTraits));
  }

  private void addNameKeys(ScopeKind scope) {
    SortedSet<NameKey> names = new TreeSet<>(dryRun.change().names());
    if (scope.includes(ScopeKind.APEX_AND_METADATA)) {
      names.add(NameKey.APEX);
    }
    ZoneSnapshot.NameQuery query = new ZoneSnapshot.NameQuery(oldZone.generation(), names);
    Map<NameKey, NameRecords> stored =
        Maps.uniqueIndex(
            snapshot.readNames(List.of(query), MAX_READ_BYTES).getFirst(), NameRecords::name);
    Map<NameKey, NameRecords> edited = Maps.uniqueIndex(dryRun.records(), NameRecords::name);
    for (NameKey name : names) {
      NameRecords oldRecords = stored.getOrDefault(name, new NameRecords(name, List.of()));
      addKey(
          "name",
          domain.domain().resolve(name),
          EdgeKeys.getNameKey(oldZone.id(), name),
          Compiler.compileOwner(oldZone, oldRecords),
          Compiler.compileOwner(dryRun.zone(), edited.getOrDefault(name, oldRecords)));
    }
  }

  private void addKey(
      String kind, DnsName name, Bytes key, @Nullable Bytes oldValue, @Nullable Bytes newValue) {
    boolean isUnchanged = Objects.equals(oldValue, newValue);
    String action = isUnchanged ? UNCHANGED : newValue == null ? "delete" : "put";
    Bytes value = isUnchanged ? null : newValue;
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
          "The settings [%s] include one that defines the apex SOA or NS records."
              .formatted(settings);
      case FULL ->
          "A rebuild compares every name with the edge store and writes only the keys that have drifted. They are not listed here.";
      case PURGE -> "Deleting a zone removes all its keys.";
    };
  }
}
