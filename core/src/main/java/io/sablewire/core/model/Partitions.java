package io.sablewire.core.model;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;

/** Maps domains and zone ids to logical partitions. The mapping is part of the stored format. */
public final class Partitions {
  public static final int COUNT = 256;
  public static final ImmutableList<Integer> ALL = ContiguousSet.closedOpen(0, COUNT).asList();

  private Partitions() {}

  /** Returns the logical partition: the low byte of the 32-bit MurmurHash3 of the name key. */
  public static int getPartition(DnsName domain) {
    return Hashing.murmur3_32_fixed().hashBytes(domain.key().bytes().array()).asInt() & (COUNT - 1);
  }

  public static int getPartition(long zoneId) {
    return (int) (zoneId & (COUNT - 1));
  }

  /** Returns the index of the domain's change-log partition, out of {@code count}. */
  public static int getIndex(DnsName domain, int count) {
    return getPartition(domain) % count;
  }
}
