package io.sablewire.core.build;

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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.xbill.DNS.Type;

/**
 * Finds edits that a delegation or DNAME hides on the edge, although the database has removed it.
 */
public record StaleCutFinder(
    StoreReader store, Function<DnsName, ? extends ZoneSnapshot> snapshots) {
  private static final int MAX_ANCESTORS = 20_000;

  /**
   * Returns a position from which no such cut hides a name of {@code change}, or nothing if one
   * does or there are too many to check. The store had {@code state} at {@code position}.
   */
  public OptionalLong findVisiblePosition(Change change, DomainState state, long position) {
    long zoneId = change.zoneId();
    Set<NameKey> ancestors = state.isDelayed(zoneId) ? listAncestors(change) : Set.of();
    if (ancestors.isEmpty()) {
      return OptionalLong.of(position);
    }
    if (ancestors.size() > MAX_ANCESTORS) {
      return OptionalLong.empty();
    }
    List<Bytes> keys = ancestors.stream().map(name -> EdgeKeys.getNameKey(zoneId, name)).toList();
    try {
      StoreReader.Result stored =
          store.read(
              new StoreReader.Query(
                  position, List.of(), keys, List.of(), BuildLimits.DEFAULT.maxReadBytes(), false));
      Map<NameKey, Set<Integer>> cuts = new HashMap<>();
      stored
          .values()
          .forEach(
              (key, value) ->
                  cuts.put(EdgeKeys.decodeName(key), listCutTypes(NameValue.decode(value))));
      cuts.values().removeIf(Set::isEmpty);
      return cuts.isEmpty() || hasCurrentCuts(change, cuts)
          ? OptionalLong.of(stored.position())
          : OptionalLong.empty();
    } catch (ReadLimitException e) {
      return OptionalLong.empty();
    }
  }

  /** Leaves out the apex, which the first batch of a sweep writes. */
  private static Set<NameKey> listAncestors(Change change) {
    Set<NameKey> ancestors = new HashSet<>();
    for (NameKey name : change.names()) {
      for (NameKey ancestor = name; !ancestor.isApex() && ancestors.size() <= MAX_ANCESTORS; ) {
        ancestor = ancestor.getParent();
        if (!ancestor.isApex()) {
          ancestors.add(ancestor);
        }
      }
    }
    return ancestors;
  }

  private static Set<Integer> listCutTypes(List<RRset> rrsets) {
    return rrsets.stream()
        .map(RRset::type)
        .filter(type -> type == Type.NS || type == Type.DNAME)
        .collect(Collectors.toSet());
  }

  private boolean hasCurrentCuts(Change change, Map<NameKey, Set<Integer>> cuts) {
    try (ZoneSnapshot snapshot = snapshots.apply(change.domain())) {
      Zone zone = snapshot.readDomain(change.domain()).findZone(change.zoneId()).orElse(null);
      if (zone == null) {
        return false;
      }
      ZoneSnapshot.NameQuery query = new ZoneSnapshot.NameQuery(zone.generation(), cuts.keySet());
      return snapshot
          .readNames(List.of(query), BuildLimits.DEFAULT.maxReadBytes())
          .getFirst()
          .stream()
          .collect(Collectors.toMap(NameRecords::name, records -> listCutTypes(records.rrsets())))
          .equals(cuts);
    }
  }
}
