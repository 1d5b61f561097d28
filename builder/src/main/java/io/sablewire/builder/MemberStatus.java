package io.sablewire.builder;

import com.google.common.collect.Comparators;
import io.sablewire.core.model.Partitions;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a builder tells the group's leader when it joins.
 *
 * @param shareLimit see {@link SlowStart}
 * @param availability by logical partition
 * @param partitionCount the change log's partition count by which it routes its present work
 * @param distantPartitions the logical partitions whose primary is in another site; not modified
 */
@SuppressWarnings("EnumOrdinal") // The order of the constants is the wire format.
record MemberStatus(
    int shareLimit, List<Availability> availability, int partitionCount, BitSet distantPartitions) {
  ByteBuffer encode() {
    byte[] distantBytes = distantPartitions.toByteArray();
    ByteBuffer buffer =
        ByteBuffer.allocate(2 * Integer.BYTES + Partitions.COUNT + distantBytes.length);
    buffer.putInt(shareLimit);
    availability.forEach(value -> buffer.put((byte) value.ordinal()));
    return buffer.putInt(partitionCount).put(distantBytes).flip();
  }

  static MemberStatus decode(ByteBuffer encoded) {
    ByteBuffer buffer = encoded.duplicate();
    return new MemberStatus(
        buffer.getInt(),
        IntStream.range(0, Partitions.COUNT)
            .mapToObj(_ -> Availability.values()[buffer.get()])
            .toList(),
        buffer.getInt(),
        BitSet.valueOf(buffer));
  }

  /** Returns the worst availability among the logical partitions of one of {@code count}. */
  Availability getAvailability(int partition, int count) {
    Availability worst = Availability.AVAILABLE;
    for (int logical = partition; logical < Partitions.COUNT; logical += count) {
      worst = Comparators.max(worst, availability.get(logical));
    }
    return worst;
  }

  /** Returns whether most logical partitions of one of {@code count} have a distant primary. */
  boolean isDistant(int partition, int count) {
    long distantCount =
        distantPartitions.stream().filter(logical -> logical % count == partition).count();
    return 2 * distantCount * count > Partitions.COUNT;
  }

  /** Returns whether the assignment may change if this status replaces {@code announced}. */
  boolean needsRebalance(MemberStatus announced) {
    return shareLimit != announced.shareLimit
        || !distantPartitions.equals(announced.distantPartitions)
        || IntStream.range(0, Partitions.COUNT)
            .anyMatch(
                index ->
                    availability.get(index) != Availability.SUSPECT
                        && availability.get(index) != announced.availability.get(index));
  }
}
