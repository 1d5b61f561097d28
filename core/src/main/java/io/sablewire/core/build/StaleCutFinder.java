package io.sablewire.core.build;

import com.google.common.collect.Sets;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.NameValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.ZoneSync;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Finds edits of an unverified zone whose names the edge answers from a delegation, DNAME or
 * wildcard that was changed by hand in the database.
 */
public record StaleCutFinder(
    StoreReader store, Function<DnsName, ? extends ZoneSnapshot> snapshots) {
  private static final int MAX_ANCESTORS = 20_000;
  private static final long MAX_READ_BYTES = BuildLimits.DEFAULT.maxReadBytes();

  /**
   * Returns a position from which no such record answers for a name of {@code change}, or nothing
   * if one does or there are too many to check. The store had {@code state} at {@code position}.
   */
  public OptionalLong findVisiblePosition(Change change, DomainState state, long position) {
    if (!(state.getZone(change.zoneId()).sync() instanceof ZoneSync.Unverified)
        || change.names().isEmpty()) {
      return OptionalLong.of(position);
    }
    Set<NameKey> ancestors = listAncestors(change.names());
    if (ancestors.size() > MAX_ANCESTORS) {
      return OptionalLong.empty();
    }
    try {
      Set<NameKey> wildcards = listWildcards(ancestors);
      // The batch that opens the build writes the apex.
      ancestors.remove(NameKey.APEX);
      StoreReader.Result stored = readKeys(change, Sets.union(ancestors, wildcards), position);
      Map<NameKey, Bytes> values = new HashMap<>();
      stored.values().forEach((key, value) -> values.put(EdgeKeys.decodeName(key), value));
      Map<NameKey, Bytes> current = readCurrentValues(change, values, ancestors, wildcards);
      Set<NameKey> staleWildcards =
          Sets.filter(wildcards, name -> !Objects.equals(values.get(name), current.get(name)));
      boolean isHidden =
          ancestors.stream()
                  .anyMatch(
                      name -> !listCutTypes(name, current).containsAll(listCutTypes(name, values)))
              || isOverridden(change, stored.position(), Set.copyOf(staleWildcards));
      return isHidden ? OptionalLong.empty() : OptionalLong.of(stored.position());
    } catch (ReadLimitException e) {
      return OptionalLong.empty();
    }
  }

  private static Set<NameKey> listAncestors(Collection<NameKey> names) {
    Set<NameKey> ancestors = new HashSet<>();
    for (NameKey name : names) {
      for (NameKey ancestor = name; !ancestor.isApex() && ancestors.size() <= MAX_ANCESTORS; ) {
        ancestor = ancestor.getParent();
        ancestors.add(ancestor);
      }
    }
    return ancestors;
  }

  private static Set<NameKey> listWildcards(Set<NameKey> ancestors) {
    return ancestors.stream()
        .map(name -> name.resolve(NameKey.WILDCARD))
        .collect(Collectors.toSet());
  }

  private static List<Integer> listCutTypes(NameKey name, Map<NameKey, Bytes> values) {
    return NameValue.listCuts(name, values.getOrDefault(name, Bytes.EMPTY)).stream()
        .map(RRset::type)
        .toList();
  }

  private StoreReader.Result readKeys(Change change, Collection<NameKey> names, long position) {
    List<Bytes> keys =
        names.stream().map(name -> EdgeKeys.getNameKey(change.zoneId(), name)).toList();
    return store.read(
        new StoreReader.Query(position, List.of(), keys, List.of(), MAX_READ_BYTES, false));
  }

  /** Reads the wildcards, and the ancestors that have a stored cut, from the database. */
  private Map<NameKey, Bytes> readCurrentValues(
      Change change, Map<NameKey, Bytes> stored, Set<NameKey> ancestors, Set<NameKey> wildcards) {
    Set<NameKey> names =
        Sets.union(
            wildcards, Sets.filter(ancestors, name -> !listCutTypes(name, stored).isEmpty()));
    if (names.isEmpty()) {
      return Map.of();
    }
    try (ZoneSnapshot snapshot = snapshots.apply(change.domain())) {
      Zone zone = snapshot.readDomain(change.domain()).findZone(change.zoneId()).orElse(null);
      if (zone == null) {
        return Map.of();
      }
      ZoneSnapshot.NameQuery query =
          new ZoneSnapshot.NameQuery(zone.generation(), Set.copyOf(names));
      return snapshot.readNames(List.of(query), MAX_READ_BYTES).getFirst().stream()
          .collect(Collectors.toMap(NameRecords::name, NameValue::encode));
    }
  }

  /** Returns whether a stale wildcard may answer for an edited name. */
  private boolean isOverridden(Change change, long position, Set<NameKey> staleWildcards) {
    Set<NameKey> requiredNames = new HashSet<>();
    for (NameKey name : change.names()) {
      if (!Collections.disjoint(staleWildcards, listWildcards(listAncestors(List.of(name))))) {
        requiredNames.add(name);
      }
    }
    // A wildcard does not match a name that is stored.
    return !requiredNames.isEmpty()
        && readKeys(change, requiredNames, position).values().size() < requiredNames.size();
  }
}
