package io.sablewire.cli.shards;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import io.sablewire.core.model.Partitions;
import io.sablewire.runtime.UsageException;
import java.util.List;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** The text form of a set of partitions: numbers and inclusive ranges, such as {@code 3,16-31}. */
final class PartitionLists {
  private PartitionLists() {}

  static List<Integer> parsePartitions(String text) {
    TreeSet<Integer> partitions = new TreeSet<>();
    for (String item : Splitter.on(',').split(text)) {
      List<String> bounds = Splitter.on('-').trimResults().limit(2).splitToList(item);
      Integer first = Ints.tryParse(bounds.getFirst());
      Integer last = Ints.tryParse(bounds.getLast());
      if (first == null || last == null || first > last || last >= Partitions.COUNT) {
        throw new UsageException(
            "Invalid partition '%s': expected N or FIRST-LAST, from 0 to %d",
            item, Partitions.COUNT - 1);
      }
      IntStream.rangeClosed(first, last).forEach(partitions::add);
    }
    return List.copyOf(partitions);
  }

  /** {@code partitions} is in ascending order. */
  static String formatPartitions(List<Integer> partitions) {
    StringJoiner text = new StringJoiner(",");
    int first = -1;
    for (int partition : partitions) {
      first = partitions.contains(partition - 1) ? first : partition;
      if (!partitions.contains(partition + 1)) {
        text.add(first == partition ? String.valueOf(first) : first + "-" + partition);
      }
    }
    return text.toString();
  }
}
