package io.sablewire.edge.dns;

import io.sablewire.core.compile.ApexSettings;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.NameValue;
import io.sablewire.core.keys.ZoneMetadata;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DnssecRules;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.ZoneTraits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** Matches names in one zone of one snapshot (RFC 1034 section 4.3.2, RFC 4592, RFC 6672). */
final class ZoneReader {
  /** The result of matching a name. */
  sealed interface Match {}

  /** The name exists or a wildcard covers it. An empty non-terminal has no RRsets. */
  record Records(List<RRset> rrsets) implements Match {}

  /** The name is at or below the zone cut {@code owner}. */
  record Delegation(NameKey owner, RRset nameservers, @Nullable RRset ds) implements Match {}

  /** The name is below the DNAME at {@code owner}. */
  record Redirection(NameKey owner, RRset dname) implements Match {}

  record Absent() implements Match {}

  /**
   * What remains to be read of a name's proper ancestors.
   *
   * @param possiblyStored from the apex down; the other ancestors have no records
   * @param deepest no ancestor below it exists
   */
  private record Ancestors(List<NameKey> possiblyStored, NameKey deepest) {}

  /** A seek costs about three gets, so it repays only on a longer path. */
  private static final int MAX_ANCESTORS_WITHOUT_SEEKS = 4;

  private final DnsSnapshot snapshot;
  private final DnsName domain;
  private final long zoneId;
  private final ZoneMetadata metadata;

  ZoneReader(DnsSnapshot snapshot, DnsName domain, long zoneId) {
    this.snapshot = snapshot;
    this.domain = domain;
    this.zoneId = zoneId;
    byte[] value = snapshot.getValue(EdgeKeys.getMetadataKey(zoneId).array());
    if (value == null) {
      throw new IllegalStateException(
          "Cannot answer for domain=%s: zoneId=%d has no metadata key".formatted(domain, zoneId));
    }
    metadata = ZoneMetadata.decode(Bytes.wrap(value));
  }

  /** Returns whether an earlier release left the zone's keys half rewritten, so of no version. */
  boolean isIncomplete() {
    // An expired secondary zone gets the same SERVFAIL.
    return metadata.isExpired()
        || (metadata.traits().equals(ZoneTraits.ALL)
            && snapshot.readDomainState(domain).isIncomplete(zoneId));
  }

  static @Nullable RRset findRRset(List<RRset> rrsets, int type) {
    for (RRset rrset : rrsets) {
      if (rrset.type() == type) {
        return rrset;
      }
    }
    return null;
  }

  DnsName getDomain() {
    return domain;
  }

  long getZoneId() {
    return zoneId;
  }

  ZoneMetadata getMetadata() {
    return metadata;
  }

  /** Returns the SOA for a negative answer. */
  RRset readSoa() {
    long serial = snapshot.getSerial(EdgeKeys.getDomainKey(domain).array());
    Bytes rdata = ApexSettings.withSerial(metadata.soaRdata(), serial);
    return new RRset(Type.SOA, metadata.negativeTtl(), List.of(rdata));
  }

  /** Returns the RRsets at {@code name}, even if a zone cut or a DNAME occludes it. */
  List<RRset> readRRsets(NameKey name) {
    byte[] value = snapshot.getValue(EdgeKeys.getNameKey(zoneId, name).array());
    return value == null ? List.of() : NameValue.decode(Bytes.wrap(value));
  }

  Match matchName(NameKey name, int queryType) {
    ZoneTraits traits = metadata.traits();
    if (isHashedOwner(name.getTopAncestor()) && findOccludingAncestor(name) == null) {
      return matchWildcard(name.getTopAncestor(), queryType);
    }
    if (traits.hasDelegation() || traits.hasDname()) {
      Match occlusion = findOccludingAncestor(name);
      if (occlusion != null) {
        return occlusion;
      }
    }
    List<RRset> rrsets = readRRsets(name);
    if (!rrsets.isEmpty() || nameExists(name)) {
      return matchRRsets(name, rrsets, queryType);
    }
    return traits.hasWildcard() ? matchWildcard(name, queryType) : new Absent();
  }

  /** The owner of an NSEC3 record does not exist for queries (RFC 5155 section 7.2.8). */
  boolean isHashedOwner(NameKey name) {
    if (!metadata.isPresigned() || !DnssecRules.mayBeHashedOwner(name)) {
      return false;
    }
    List<RRset> rrsets = readRRsets(name);
    return findRRset(rrsets, Type.NSEC3) != null
        && rrsets.stream().allMatch(rrset -> DnssecRules.isSignerOutput(rrset.type()));
  }

  /** Returns {@code name} if it exists, and otherwise its closest ancestor that does. */
  NameKey findClosestEncloser(NameKey name) {
    if (isHashedOwner(name.getTopAncestor())) {
      return NameKey.APEX;
    }
    if (name.isApex() || !readRRsets(name).isEmpty() || nameExists(name)) {
      return name;
    }
    NameKey encloser = findAncestors(name).deepest();
    while (!encloser.isApex() && !nameExists(encloser)) {
      encloser = encloser.getParent();
    }
    return encloser;
  }

  /** Returns the zone cut or DNAME owner that occludes {@code name}, or else {@code name}. */
  NameKey findVisibleAncestor(NameKey name) {
    boolean mayBeOccluded = metadata.traits().hasDelegation() || metadata.traits().hasDname();
    return switch (mayBeOccluded ? findOccludingAncestor(name) : null) {
      case Delegation delegation -> delegation.owner();
      case Redirection redirection -> redirection.owner();
      case null, default -> name;
    };
  }

  /** See {@link DnsSnapshot#findPreviousName}. */
  @Nullable NameKey findPreviousName(NameKey name) {
    return snapshot.findPreviousName(zoneId, name);
  }

  /** Returns the zone cut or DNAME that is closest to the apex and strictly above {@code name}. */
  private @Nullable Match findOccludingAncestor(NameKey name) {
    for (NameKey ancestor : findAncestors(name).possiblyStored()) {
      if (ancestor.isApex() && !metadata.traits().hasDname()) {
        continue;
      }
      List<RRset> rrsets = readRRsets(ancestor);
      RRset nameservers = findRRset(rrsets, Type.NS);
      if (nameservers != null && !ancestor.isApex()) {
        return new Delegation(ancestor, nameservers, findRRset(rrsets, Type.DS));
      }
      RRset dname = findRRset(rrsets, Type.DNAME);
      if (dname != null) {
        return new Redirection(ancestor, dname);
      }
    }
    return null;
  }

  /** Skips absent ancestors of a deep name with seeks, so that its cost is not one read a label. */
  private Ancestors findAncestors(NameKey name) {
    List<NameKey> parents = new ArrayList<>();
    for (NameKey ancestor = name; !ancestor.isApex(); parents.add(ancestor)) {
      ancestor = ancestor.getParent();
    }
    List<NameKey> path = parents.reversed();
    if (path.size() <= MAX_ANCESTORS_WITHOUT_SEEKS) {
      return new Ancestors(path, path.isEmpty() ? name : path.getLast());
    }
    List<NameKey> possiblyStored = new ArrayList<>(List.of(NameKey.APEX));
    int depth = 0;
    while (depth + 1 < path.size()) {
      byte[] key =
          snapshot.findLowerBound(EdgeKeys.getNameKey(zoneId, path.get(depth + 1)).array());
      if (key == null) {
        break;
      }
      // An ancestor sorts before its descendants, so those above the first name are not stored.
      NameKey first = EdgeKeys.decodeName(Bytes.wrap(key));
      do {
        depth++;
      } while (depth + 1 < path.size() && first.bytes().startsWith(path.get(depth + 1).bytes()));
      if (first.equals(path.get(depth))) {
        possiblyStored.add(first);
      }
    }
    return new Ancestors(possiblyStored, path.get(depth));
  }

  /** Matches the wildcard child of the closest encloser of {@code name}, which does not exist. */
  private Match matchWildcard(NameKey name, int queryType) {
    for (NameKey encloser = findAncestors(name).deepest(); ; encloser = encloser.getParent()) {
      // A stored wildcard proves that its parent exists, which saves a seek.
      NameKey wildcard = encloser.resolve(NameKey.WILDCARD);
      List<RRset> rrsets = readRRsets(wildcard);
      if (!rrsets.isEmpty()) {
        return matchRRsets(name, rrsets, queryType);
      }
      if (encloser.isApex() || nameExists(encloser)) {
        return nameExists(wildcard) ? new Records(List.of()) : new Absent();
      }
    }
  }

  private static Match matchRRsets(NameKey name, List<RRset> rrsets, int queryType) {
    // The parent side of a zone cut is authoritative for DS (RFC 4035 section 3.1.4.1).
    RRset nameservers = name.isApex() || queryType == Type.DS ? null : findRRset(rrsets, Type.NS);
    return nameservers == null
        ? new Records(rrsets)
        : new Delegation(name, nameservers, findRRset(rrsets, Type.DS));
  }

  /** Returns whether {@code name} or any of its descendants has records. */
  private boolean nameExists(NameKey name) {
    return snapshot.containsKeyWithPrefix(EdgeKeys.getNameKey(zoneId, name).array());
  }
}
