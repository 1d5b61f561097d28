package io.sablewire.edge.replica;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.Mutation;
import io.sablewire.edge.dns.DnsSnapshot;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds in memory what the DNS queries to a zone have in common: its domain key, its metadata and
 * its version. Name keys are not cached, so a sweep has nothing to invalidate for them. A view
 * returns exactly what its snapshot holds (journal/dns-query-cache.md).
 */
record QueryCache(ValueCache values, DomainFilter domains) {
  /**
   * Must precede the writes of {@code mutations} and of the states of {@code changedDomains}.
   *
   * @param current the newest snapshot
   */
  void recordWrites(
      ReplicaSnapshot current, List<Mutation> mutations, Collection<DnsName> changedDomains) {
    long sequenceNumber = current.getSequenceNumber() + 1;
    for (DnsName domain : changedDomains) {
      values.invalidateKey(ReplicaKeys.getStateKey(domain).array(), sequenceNumber);
    }
    for (Mutation mutation : mutations) {
      Bytes key = mutation.key();
      if (mutation instanceof Mutation.DeleteRange(KeyRange range) && !isWithinZone(range)) {
        values.invalidateAll(sequenceNumber);
        continue;
      }
      values.invalidateKey(key.array(), sequenceNumber);
      if (EdgeKeys.ALL_DOMAIN_KEYS.contains(key)) {
        if (mutation instanceof Mutation.Put) {
          domains.addKey(key.array());
        } else {
          domains.recordDeletion();
        }
      }
    }
  }

  /** Returns false if {@link #recordWrites} can do without {@code mutation}. */
  static boolean isAffectedBy(Mutation mutation) {
    return mutation instanceof Mutation.DeleteRange || !EdgeKeys.isNameKey(mutation.key());
  }

  /** Returns whether the first key of {@code range} is the only one that can be cached. */
  private static boolean isWithinZone(KeyRange range) {
    return (EdgeKeys.isMetadataKey(range.from()) || EdgeKeys.isNameKey(range.from()))
        && range.to().compareTo(EdgeKeys.getZoneRange(EdgeKeys.decodeZoneId(range.from())).to())
            <= 0;
  }

  /** Returns a view that takes over the caller's reference to {@code snapshot}. */
  DnsSnapshot createView(ReplicaSnapshot snapshot) {
    return new View(values, domains, snapshot);
  }

  private record View(ValueCache values, DomainFilter domains, ReplicaSnapshot snapshot)
      implements DnsSnapshot {
    @Override
    public byte @Nullable [] getValue(byte[] key) {
      boolean isDomainKey = EdgeKeys.ALL_DOMAIN_KEYS.contains(Bytes.wrap(key));
      if (isDomainKey && !domains.mightContainKey(key)) {
        return null;
      }
      return isDomainKey || EdgeKeys.isMetadataKey(Bytes.wrap(key))
          ? values.getValue(key, snapshot.getSequenceNumber(), snapshot::getValue)
          : snapshot.getValue(key);
    }

    @Override
    public boolean containsKeyWithPrefix(byte[] prefix) {
      return snapshot.containsKeyWithPrefix(prefix);
    }

    @Override
    public long getDomainVersion(byte[] domainKey) {
      byte[] version =
          values.getValue(
              ReplicaKeys.getStateKey(EdgeKeys.decodeDomain(Bytes.wrap(domainKey))).array(),
              snapshot.getSequenceNumber(),
              _ -> Longs.toByteArray(snapshot.getDomainVersion(domainKey)));
      return Longs.fromByteArray(requireNonNull(version));
    }

    @Override
    public void close() {
      snapshot.close();
    }
  }
}
