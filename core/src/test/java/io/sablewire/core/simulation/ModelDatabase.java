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
  final SortedMap<DnsName, DomainRevision> heads = new TreeMap<>();
  // The changes up to these versions are no longer retained.
  final Map<DnsName, Long> droppedVersions = new HashMap<>();
  final Set<DnsName> restoredDomains = new HashSet<>();
  // The history tokens of commits that only a deposed primary has had.
  final Set<Long> unreplicatedTokens = new HashSet<>();
  // Reading the rows of these domains fails with an error that is not transient.
  final Set<DnsName> failingDomains = new HashSet<>();
  // By zone id.
  final SortedMap<Long, ModelJob> jobs = new TreeMap<>();
  private final Map<Long, DomainRevision> revisionsByToken = new HashMap<>();
  private final Map<Long, DnsName> domainsByZoneId = new HashMap<>();
  private long lastId;

  ModelDatabase(int domainCount) {
    for (int i = 0; i < domainCount; i++) {
      DnsName domain = DnsName.parse("d" + i + ".test");
      heads.put(domain, new DomainRevision(domain));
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

  DomainRevision commitRevision(DomainRevision revision) {
    heads.put(revision.domain, revision);
    jobs.values()
        .removeIf(
            job -> job.domain.equals(revision.domain) && !revision.zones.containsKey(job.zoneId));
    revisionsByToken.put(revision.version.historyToken(), revision);
    return revision;
  }

  /** Returns the revision that {@code state} was built from, or null if there never was one. */
  DomainRevision findRevision(DomainState state) {
    return state.version().number() == 0
        ? heads.get(state.domain()).listHistory().getFirst()
        : revisionsByToken.get(state.version().historyToken());
  }

  /** Loses the last commits of {@code domain}, as a restore from backup does. */
  void restoreDomain(DnsName domain, int lostCount) {
    heads.put(domain, findAncestor(heads.get(domain), lostCount));
    droppedVersions.computeIfPresent(
        domain, (_, version) -> Math.min(version, heads.get(domain).version.number()));
    restoredDomains.add(domain);
    jobs.values().removeIf(job -> job.domain.equals(domain));
  }

  static DomainRevision findAncestor(DomainRevision revision, int distance) {
    return distance == 0 || revision.parent == null
        ? revision
        : findAncestor(revision.parent, distance - 1);
  }
}
