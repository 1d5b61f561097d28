package io.sablewire.core.simulation;

import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.DomainState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** A database shard that keeps every version of every domain, abandoned histories included. */
final class ModelDatabase {
  final SortedMap<DnsName, DomainImage> heads = new TreeMap<>();
  // The changes up to these versions are no longer retained.
  final Map<DnsName, Long> droppedVersions = new HashMap<>();
  final Set<DnsName> restoredDomains = new HashSet<>();
  // Reading the rows of these domains fails with an error that is not transient.
  final Set<DnsName> failingDomains = new HashSet<>();
  private final Map<Long, DomainImage> imagesByToken = new HashMap<>();
  private final Map<Long, DnsName> domainsByZoneId = new HashMap<>();
  private long lastId;

  ModelDatabase(int domainCount) {
    for (int i = 0; i < domainCount; i++) {
      DnsName domain = DnsName.parse("d" + i + ".test");
      heads.put(domain, new DomainImage(domain));
    }
  }

  long generateId() {
    return ++lastId;
  }

  long generateZoneId(DnsName domain) {
    domainsByZoneId.put(generateId(), domain);
    return lastId;
  }

  DnsName findKeyDomain(Bytes key) {
    return EdgeKeys.ALL_DOMAIN_KEYS.contains(key)
        ? EdgeKeys.decodeDomain(key)
        : domainsByZoneId.get(EdgeKeys.decodeZoneId(key));
  }

  DomainImage commitImage(DomainImage image) {
    heads.put(image.domain, image);
    imagesByToken.put(image.version.historyToken(), image);
    return image;
  }

  /** Returns the image that {@code state} was built from, or null if there never was one. */
  DomainImage findImage(DomainState state) {
    return state.version().number() == 0
        ? heads.get(state.domain()).listHistory().getFirst()
        : imagesByToken.get(state.version().historyToken());
  }

  /** Loses the last commits of {@code domain}, as a restore from backup does. */
  void restoreDomain(DnsName domain, int lostCount) {
    heads.put(domain, findAncestor(heads.get(domain), lostCount));
    droppedVersions.computeIfPresent(
        domain, (_, version) -> Math.min(version, heads.get(domain).version.number()));
    restoredDomains.add(domain);
  }

  static DomainImage findAncestor(DomainImage image, int distance) {
    return distance == 0 || image.parent == null ? image : findAncestor(image.parent, distance - 1);
  }
}
