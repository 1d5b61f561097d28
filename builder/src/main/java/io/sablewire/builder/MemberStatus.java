package io.sablewire.builder;

import com.google.common.collect.Comparators;
import io.sablewire.core.model.Partitions;
import io.sablewire.runtime.KafkaTopics;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a builder tells the group's leader when it joins.
 *
 * @param shareLimit see {@link SlowStart}
 * @param availability by logical partition
 * @param partitionCount the change log's partition count by which it routes its present work
 */
@SuppressWarnings("EnumOrdinal") // The order of the constants is the wire format.
record MemberStatus(int shareLimit, List<Availability> availability, int partitionCount) {
  ByteBuffer encode() {
    ByteBuffer buffer = ByteBuffer.allocate(2 * Integer.BYTES + Partitions.COUNT);
    buffer.putInt(shareLimit);
    availability.forEach(value -> buffer.put((byte) value.ordinal()));
    return buffer.putInt(partitionCount).flip();
  }

  /** During a rolling upgrade, a builder of release 0.1.0 sends only its limit. */
  static MemberStatus decode(ByteBuffer encoded) {
    ByteBuffer buffer = encoded.duplicate();
    return new MemberStatus(
        buffer.getInt(),
        IntStream.range(0, Partitions.COUNT)
            .mapToObj(_ -> Availability.values()[buffer.hasRemaining() ? buffer.get() : 0])
            .toList(),
        buffer.hasRemaining() ? buffer.getInt() : KafkaTopics.CHANGE_PARTITION_COUNT);
  }

  /** Returns the worst availability among the logical partitions of one of {@code count}. */
  Availability getAvailability(int partition, int count) {
    Availability worst = Availability.AVAILABLE;
    for (int logical = partition; logical < Partitions.COUNT; logical += count) {
      worst = Comparators.max(worst, availability.get(logical));
    }
    return worst;
  }

  /** Returns whether the assignment may change if this status replaces {@code announced}. */
  boolean needsRebalance(MemberStatus announced) {
    return shareLimit != announced.shareLimit
        || IntStream.range(0, Partitions.COUNT)
            .anyMatch(
                index ->
                    availability.get(index) != Availability.SUSPECT
                        && availability.get(index) != announced.availability.get(index));
  }
}
