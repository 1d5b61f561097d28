package io.sablewire.core.simulation;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.ZoneStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;

/** One immutable version of a domain in the model database. */
final class DomainRevision {
  final DnsName domain;
  final DomainVersion version;
  // Null at version 0, as is change.
  final DomainRevision parent;
  final Change change;
  final long acceptedToken;
  final SortedMap<Long, ZoneRevision> zones;
  private NavigableMap<Bytes, Bytes> expectedKeys;

  /** A zone with its rows. {@code settings} holds only those that were set. */
  record ZoneRevision(
      long id,
      ZoneStatus status,
      Map<String, Object> settings,
      long generation,
      NavigableMap<NameKey, NameRecords> names) {
    ZoneRevision withStatus(ZoneStatus newStatus) {
      return new ZoneRevision(id, newStatus, settings, generation, names);
    }

    ZoneRevision withNames(long newGeneration, NavigableMap<NameKey, NameRecords> newNames) {
      return new ZoneRevision(id, status, settings, newGeneration, newNames);
    }
  }

  DomainRevision(DnsName domain) {
    this.domain = domain;
    version = DomainVersion.INITIAL;
    parent = null;
    change = null;
    acceptedToken = 0;
    zones = new TreeMap<>();
  }

  DomainRevision(
      DomainRevision parent,
      Change change,
      long acceptedToken,
      SortedMap<Long, ZoneRevision> zones) {
    domain = parent.domain;
    version = change.version();
    this.parent = parent;
    this.change = change;
    this.acceptedToken = acceptedToken;
    this.zones = zones;
  }

  NavigableMap<Bytes, Bytes> getExpectedKeys() {
    if (expectedKeys == null) {
      expectedKeys = Oracle.rebuildDomain(domain, zones.values());
    }
    return expectedKeys;
  }

  /** Returns the revisions from version 0 to this one. */
  List<DomainRevision> listHistory() {
    List<DomainRevision> history = new ArrayList<>();
    for (DomainRevision revision = this; revision != null; revision = revision.parent) {
      history.add(revision);
    }
    return history.reversed();
  }
}
