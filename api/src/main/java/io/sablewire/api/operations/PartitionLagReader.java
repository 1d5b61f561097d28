package io.sablewire.api.operations;

import com.google.common.base.Suppliers;
import io.sablewire.changelog.KafkaOffsetReader;
import io.sablewire.changelog.LogOffsets;
import io.sablewire.runtime.KafkaOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the builders' committed offsets from Kafka, which works while no builder runs. */
public final class PartitionLagReader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionLagReader.class);

  private static final Duration CACHE_DURATION = Duration.ofSeconds(1);

  /**
   * One change-log partition.
   *
   * @param lag the events after the committed offset
   * @param builder the node that consumes the partition, if any
   */
  record PartitionLag(int partition, long lag, @Nullable String builder) {}

  private final KafkaOffsetReader reader;
  private final Supplier<Optional<List<PartitionLag>>> cache =
      Suppliers.memoizeWithExpiration(this::loadPartitions, CACHE_DURATION);

  public PartitionLagReader(KafkaOptions kafka) {
    reader = new KafkaOffsetReader(kafka);
  }

  /** Blocks. Returns empty if Kafka does not answer. */
  Optional<List<PartitionLag>> readPartitions() {
    return cache.get();
  }

  private Optional<List<PartitionLag>> loadPartitions() {
    try {
      LogOffsets offsets = reader.readOffsets();
      Map<Integer, String> owners = reader.readOwners();
      return Optional.of(
          IntStream.range(0, offsets.end().size())
              .mapToObj(
                  index ->
                      new PartitionLag(
                          index,
                          Math.max(0, offsets.end().get(index) - offsets.committed().get(index)),
                          owners.get(index)))
              .toList());
    } catch (KafkaException e) {
      LOG.warn("Cannot read the partition lag: {}", e.getMessage());
      return Optional.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    reader.close();
  }
}
