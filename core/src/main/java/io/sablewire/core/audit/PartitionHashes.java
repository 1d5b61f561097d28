package io.sablewire.core.audit;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.Partitions;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * For each logical partition, the sum of the 64-bit hashes of its edge keys, with their values, and
 * of its domains' versions. A sum does not depend on order, so a store and the database can each be
 * scanned in their own. Not thread-safe.
 */
public final class PartitionHashes {
  private final long[] sums = new long[Partitions.COUNT];

  public void addEntry(byte[] key, byte[] value) {
    if (EdgeKeys.isPhysicalKey(Bytes.wrap(key))) {
      return;
    }
    byte[] entry =
        ByteBuffer.allocate(Integer.BYTES + key.length + value.length)
            .putInt(key.length)
            .put(key)
            .put(value)
            .array();
    sums[getPartition(Bytes.wrap(key))] +=
        Hashing.farmHashFingerprint64().hashBytes(entry).asLong();
  }

  public void addState(DnsName domain, DomainVersion version, boolean isUnsettled) {
    sums[Partitions.getPartition(domain)] +=
        Hashing.murmur3_128()
            .newHasher()
            .putLong(version.number())
            .putLong(version.historyToken())
            .putBoolean(isUnsettled)
            .putBytes(domain.key().bytes().array())
            .hash()
            .asLong();
  }

  /** Adds the entries of {@code range} and, if it is that of a domain key, the domain's state. */
  public void addRange(ExpectedRange range) {
    range.entries().forEach(entry -> addEntry(entry.key().array(), entry.value().array()));
    if (range.zoneId() == 0) {
      addState(range.domain(), range.version(), false);
    }
  }

  /** Adds the result of another instance's {@link #listSums}. */
  public void addSums(List<Long> otherSums) {
    for (int partition = 0; partition < sums.length; partition++) {
      sums[partition] += otherSums.get(partition);
    }
  }

  public List<Long> listSums() {
    return Longs.asList(sums.clone());
  }

  public List<Integer> listDifferingPartitions(PartitionHashes other) {
    return Partitions.ALL.stream().filter(index -> sums[index] != other.sums[index]).toList();
  }

  /** A malformed key has the partition of the zone whose range holds it, if there is one. */
  private static int getPartition(Bytes key) {
    if (EdgeKeys.ALL_ZONE_KEYS.contains(key) && key.length() > Long.BYTES) {
      return Partitions.getPartition(EdgeKeys.decodeZoneId(key));
    }
    return EdgeKeys.ALL_DOMAIN_KEYS.contains(key)
        ? Partitions.getPartition(EdgeKeys.decodeDomain(key))
        : 0;
  }
}
