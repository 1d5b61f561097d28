package io.sablewire.edge.replica;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.Mutation;
import io.sablewire.edge.dns.DnsSnapshot;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds in memory what the DNS queries to a zone have in common: its domain key, metadata, version,
 * apex and the wildcard below the apex. Other names are cached only as whole {@link NameTables}. A
 * view returns exactly what its snapshot holds (journal/dns-query-cache.md).
 */
record QueryCache(
    ValueCache values, NameTables tables, DomainFilter domains, TombstoneRuns tombstones) {
  /**
   * Must precede the writes of {@code batches} and of {@code states}.
   *
   * @param current the newest snapshot
   * @param mutations those of {@code batches} for which {@link #isAffectedBy} is true
   */
  void recordWrites(
      ReplicaSnapshot current,
      List<List<Mutation>> batches,
      List<Mutation> mutations,
      Collection<DomainState> states) {
    long sequenceNumber = current.getSequenceNumber() + 1;
    tombstones.recordWrites(batches, sequenceNumber);
    tables.recordWrites(batches, sequenceNumber);
    for (DomainState state : states) {
      values.invalidateKey(ReplicaKeys.getStateKey(state.domain()).array(), sequenceNumber);
      if (state.isOwnerUnknown()) {
        domains.addKey(EdgeKeys.getDomainKey(state.domain()).array());
      }
    }
    for (Mutation mutation : mutations) {
      Bytes key = mutation.key();
      KeyRange imageKeys = ZoneImages.findAffectedKeys(mutation);
      if (imageKeys != null) {
        invalidateRange(imageKeys, sequenceNumber);
      }
      if (mutation instanceof Mutation.DeleteRange(KeyRange range)) {
        invalidateRange(range, sequenceNumber);
      } else if (isInApexWildcard(key)) {
        invalidateApexWildcard(EdgeKeys.decodeZoneId(key), sequenceNumber);
      } else {
        values.invalidateKey(key.array(), sequenceNumber);
      }
      if (EdgeKeys.ALL_DOMAIN_KEYS.contains(key)) {
        if (mutation instanceof Mutation.Put) {
          domains.addKey(key.array());
        } else {
          domains.recordDeletion();
        }
      }
    }
  }

  /** Returns whether {@code mutation} can change a cached value, a pointer or the domain filter. */
  static boolean isAffectedBy(Mutation mutation) {
    Bytes key = mutation.key();
    if (mutation instanceof Mutation.DeleteRange || ImageKeys.ALL_POINTER_KEYS.contains(key)) {
      return true;
    }
    KeyRange imageKeys = ZoneImages.findAffectedKeys(mutation);
    return isCached(key) || isInApexWildcard(imageKeys == null ? key : imageKeys.from());
  }

  private void invalidateRange(KeyRange range, long sequenceNumber) {
    if (range.from().compareTo(EdgeKeys.ALL_ZONE_KEYS.to()) >= 0) {
      return;
    }
    if (EdgeKeys.isMetadataKey(range.from()) || EdgeKeys.isNameKey(range.from())) {
      long zoneId = EdgeKeys.decodeZoneId(range.from());
      if (range.to().compareTo(EdgeKeys.getZoneRange(zoneId).to()) <= 0) {
        values.invalidateKey(EdgeKeys.getMetadataKey(zoneId).array(), sequenceNumber);
        values.invalidateKey(EdgeKeys.getNameKey(zoneId, NameKey.APEX).array(), sequenceNumber);
        invalidateApexWildcard(zoneId, sequenceNumber);
        return;
      }
    }
    values.invalidateAll(sequenceNumber);
  }

  private void invalidateApexWildcard(long zoneId, long sequenceNumber) {
    Bytes key = EdgeKeys.getNameKey(zoneId, NameKey.WILDCARD);
    values.invalidateKey(key.array(), sequenceNumber);
    values.invalidateKey(getExistenceKey(key), sequenceNumber);
  }

  private static boolean isCached(Bytes key) {
    return EdgeKeys.isNameKey(key)
        ? EdgeKeys.hasName(key, NameKey.APEX) || EdgeKeys.hasName(key, NameKey.WILDCARD)
        : EdgeKeys.isMetadataKey(key) || EdgeKeys.ALL_DOMAIN_KEYS.contains(key);
  }

  private static boolean isInApexWildcard(Bytes key) {
    return EdgeKeys.hasNameWithin(key, NameKey.WILDCARD);
  }

  /** Returns the cache key that has a value if a stored key starts with {@code wildcardKey}. */
  private static byte[] getExistenceKey(Bytes wildcardKey) {
    return wildcardKey.getSuccessor().array();
  }

  /** Returns a view that takes over the caller's reference to {@code snapshot}. */
  DnsSnapshot createView(ReplicaSnapshot snapshot, boolean isBounded) {
    return new View(values, tables, domains, tombstones, snapshot, isBounded);
  }

  /** {@code index} is that of the first name of {@code table} at or after {@code name}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  private record TableSeek(NameTable table, int index, byte[] name, @Nullable ImagePointer image) {}

  private record View(
      ValueCache values,
      NameTables tables,
      DomainFilter domains,
      TombstoneRuns tombstones,
      ReplicaSnapshot snapshot,
      boolean isBounded)
      implements DnsSnapshot {
    @Override
    public byte @Nullable [] getValue(byte[] key) {
      if (EdgeKeys.ALL_DOMAIN_KEYS.contains(Bytes.wrap(key)) && !domains.mightContainKey(key)) {
        return null;
      }
      return isCached(Bytes.wrap(key))
          ? values.getValue(key, snapshot.getSequenceNumber(), snapshot::getValue)
          : readValue(key);
    }

    private byte @Nullable [] readValue(byte[] key) {
      TableSeek seek = trySeekTable(Bytes.wrap(key));
      if (seek == null) {
        return snapshot.getValue(key);
      }
      if (seek.table().hasName(seek.index(), seek.name())) {
        return seek.table().copyValue(seek.index());
      }
      return seek.image() == null
          ? null
          : snapshot.images.directory.<byte @Nullable []>readImage(
              seek.image(), reader -> reader.getValue(seek.name()));
    }

    private boolean searchPrefix(byte[] prefix) {
      TableSeek seek = trySeekTable(Bytes.wrap(prefix));
      if (seek != null && !seek.table().hasPrefix(seek.index(), seek.name())) {
        return seek.image() != null
            && snapshot.images.directory.readImage(
                seek.image(), reader -> reader.containsPrefix(seek.name()));
      }
      // After a tombstone, the overlay has to be merged with the image.
      return (seek != null && seek.table().copyValue(seek.index()) != null)
          || containsKeyInRange(ReplicaKeys.getPrefixRange(Bytes.wrap(prefix)));
    }

    /** Returns null unless {@code key} is of a name below the apex of a zone that has a table. */
    private @Nullable TableSeek trySeekTable(Bytes key) {
      if (!EdgeKeys.isNameKey(key)) {
        return null;
      }
      Bytes name = EdgeKeys.decodeName(key).bytes();
      if (!ImageKeys.NAMES.contains(name)) {
        return null;
      }
      long zoneId = EdgeKeys.decodeZoneId(key);
      ImagePointer image = snapshot.images.findLiveImage(zoneId);
      NameTable table = tables.findTable(snapshot, zoneId, image);
      int index = table == null ? NameTable.DAMAGED : table.findCeilingIndex(name.array());
      return table == null || index == NameTable.DAMAGED
          ? null
          : new TableSeek(table, index, name.array(), image);
    }

    @Override
    public boolean containsKeyWithPrefix(byte[] prefix) {
      if (!EdgeKeys.hasName(Bytes.wrap(prefix), NameKey.WILDCARD)) {
        return searchPrefix(prefix);
      }
      byte[] marker =
          values.getValue(
              getExistenceKey(Bytes.wrap(prefix)),
              snapshot.getSequenceNumber(),
              _ -> searchPrefix(prefix) ? Bytes.EMPTY.array() : null);
      return marker != null;
    }

    private boolean containsKeyInRange(KeyRange range) {
      return isBounded
          ? tombstones.containsKey(snapshot, range)
          : tombstones.awaitContainsKey(snapshot, range);
    }

    @Override
    public @Nullable NameKey findPreviousName(long zoneId, NameKey name) {
      return snapshot.findPreviousName(zoneId, name);
    }

    @Override
    public DomainState readDomainState(DnsName domain) {
      return snapshot.readDomainState(domain);
    }

    @Override
    public byte @Nullable [] findLowerBound(byte[] prefix) {
      return snapshot.findLowerBound(prefix);
    }

    @Override
    public @Nullable DnsSnapshot openPinnedView(long zoneId) {
      ReplicaSnapshot pinned = snapshot.openPinnedView(zoneId);
      return pinned == null ? null : pinned.queryCache.createView(pinned, isBounded);
    }

    @Override
    public long getSerial(byte[] domainKey) {
      byte[] serial =
          values.getValue(
              ReplicaKeys.getStateKey(EdgeKeys.decodeDomain(Bytes.wrap(domainKey))).array(),
              snapshot.getSequenceNumber(),
              _ -> Longs.toByteArray(snapshot.getSerial(domainKey)));
      return Longs.fromByteArray(requireNonNull(serial));
    }

    @Override
    public boolean isOwnerUnknown(byte[] domainKey) {
      return domains.mightContainKey(domainKey) && snapshot.isOwnerUnknown(domainKey);
    }

    @Override
    public void close() {
      snapshot.close();
    }
  }
}
