package io.sablewire.core.simulation;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.ZoneStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** One immutable version of a domain in the model database. */
final class DomainImage {
  final DnsName domain;
  final DomainVersion version;
  // Null at version 0, as is change.
  final DomainImage parent;
  final Change change;
  final long acceptedToken;
  final SortedMap<Long, ZoneImage> zones;
  // The keys of the names in the request of an edit, whether or not their rows changed.
  final Set<Bytes> requestedKeys = new HashSet<>();
  private NavigableMap<Bytes, Bytes> expectedKeys;

  /** A zone with its rows. {@code settings} holds only those that were set. */
  record ZoneImage(
      long id,
      ZoneStatus status,
      Map<String, Object> settings,
      long generation,
      NavigableMap<NameKey, NameRecords> names) {
    ZoneImage withStatus(ZoneStatus newStatus) {
      return new ZoneImage(id, newStatus, settings, generation, names);
    }

    ZoneImage withNames(long newGeneration, NavigableMap<NameKey, NameRecords> newNames) {
      return new ZoneImage(id, status, settings, newGeneration, newNames);
    }
  }

  DomainImage(DnsName domain) {
    this.domain = domain;
    version = DomainVersion.INITIAL;
    parent = null;
    change = null;
    acceptedToken = 0;
    zones = new TreeMap<>();
  }

  DomainImage(
      DomainImage parent, Change change, long acceptedToken, SortedMap<Long, ZoneImage> zones) {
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

  /** Returns the images from version 0 to this one. */
  List<DomainImage> listHistory() {
    List<DomainImage> history = new ArrayList<>();
    for (DomainImage image = this; image != null; image = image.parent) {
      history.add(image);
    }
    return history.reversed();
  }
}
