package io.sablewire.builder;

import com.google.common.collect.Comparators;
import io.sablewire.core.model.Partitions;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a builder tells the group's leader when it joins.
 *
 * @param partitionLimit see {@link SlowStart}
 * @param availability by logical partition
 */
@SuppressWarnings("EnumOrdinal") // The order of the constants is the wire format.
record MemberStatus(int partitionLimit, List<Availability> availability) {
  ByteBuffer encode() {
    ByteBuffer buffer = ByteBuffer.allocate(Integer.BYTES + Partitions.COUNT);
    buffer.putInt(partitionLimit);
    availability.forEach(value -> buffer.put((byte) value.ordinal()));
    return buffer.flip();
  }

  /** Missing bytes mean {@link Availability#AVAILABLE}. */
  static MemberStatus decode(ByteBuffer encoded) {
    ByteBuffer buffer = encoded.duplicate();
    return new MemberStatus(
        buffer.getInt(),
        IntStream.range(0, Partitions.COUNT)
            .mapToObj(_ -> Availability.values()[buffer.hasRemaining() ? buffer.get() : 0])
            .toList());
  }

  /** Returns the worst availability among the logical partitions of a change-log partition. */
  Availability getAvailability(int partition, int partitionCount) {
    Availability worst = Availability.AVAILABLE;
    for (int logical = partition; logical < Partitions.COUNT; logical += partitionCount) {
      worst = Comparators.max(worst, availability.get(logical));
    }
    return worst;
  }

  /** Returns whether the assignment may change if this status replaces {@code announced}. */
  boolean needsRebalance(MemberStatus announced) {
    return partitionLimit != announced.partitionLimit
        || IntStream.range(0, Partitions.COUNT)
            .anyMatch(
                index ->
                    availability.get(index) != Availability.SUSPECT
                        && availability.get(index) != announced.availability.get(index));
  }
}
