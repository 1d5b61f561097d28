package io.sablewire.api.operations;

import io.sablewire.changelog.EventTimeReader;
import io.sablewire.changelog.KafkaOffsetReader;
import io.sablewire.changelog.LogOffsets;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.runtime.Timeouts;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the builders' committed offsets from Kafka, which works while no builder runs. It polls on
 * its own thread, and only while somebody asks, so a hung broker delays no reply. Thread-safe.
 */
public final class PartitionLagReader {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration READ_TIMEOUT = Timeouts.scaleMillis(1000);

  /** Polls continue for this long after a request. */
  private static final Duration POLL_DURATION = Duration.ofSeconds(10);

  /**
   * One change-log partition.
   *
   * @param lag the events after the committed offset
   * @param waitingMs the age of the first of them, if it is known
   * @param builder the node that consumes the partition, if any
   */
  record PartitionLag(
      int partition, long lag, @Nullable Long waitingMs, @Nullable String builder) {}

  /**
   * The state of the change log.
   *
   * @param partitions null if Kafka does not answer
   * @param problem why writes cannot be appended, if so
   * @param problemAge the time since the first poll that found a problem
   */
  record LogState(
      @Nullable List<PartitionLag> partitions, @Nullable String problem, Duration problemAge) {}

  private final KafkaOptions kafka;

  // Guarded by this.
  private boolean isPolling;
  private long lastRequestNanos;
  private @Nullable LogState state;
  private long lastHealthyNanos;
  private long lastAssignedNanos;
  private long lastPollNanos;

  public PartitionLagReader(KafkaOptions kafka) {
    this.kafka = kafka;
  }

  /** Returns the result of the last poll. Waits briefly if there is none. */
  synchronized LogState getState() throws InterruptedException {
    lastRequestNanos = System.nanoTime();
    if (!isPolling) {
      isPolling = true;
      state = null;
      lastHealthyNanos = lastRequestNanos;
      lastAssignedNanos = lastRequestNanos;
      notifyAll();
    }
    long deadline = lastHealthyNanos + 2 * READ_TIMEOUT.toNanos();
    while (state == null && deadline - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
    }
    Duration age = Duration.ofNanos(System.nanoTime() - lastHealthyNanos);
    if (state != null && state.problem() != null) {
      return new LogState(state.partitions(), state.problem(), age);
    }
    return state == null || age.compareTo(POLL_INTERVAL.plus(READ_TIMEOUT.multipliedBy(2))) > 0
        ? new LogState(null, "Kafka does not answer", age)
        : state;
  }

  /** Returns for how long the polls have found a partition without a builder. */
  synchronized Duration getUnassignedAge() {
    return Duration.ofNanos(Math.max(0, lastPollNanos - lastAssignedNanos));
  }

  /** Runs until the thread is interrupted. */
  public void pollLog() throws InterruptedException {
    while (true) {
      waitForRequest();
      try (KafkaOffsetReader offsets = new KafkaOffsetReader(kafka);
          EventTimeReader times = new EventTimeReader(kafka)) {
        while (publishState(readState(offsets, times))) {
          Thread.sleep(POLL_INTERVAL);
        }
      } catch (KafkaException e) {
        // Creating a client fails while no bootstrap name resolves.
        publishState(new LogState(null, e.toString(), Duration.ZERO));
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private synchronized void waitForRequest() throws InterruptedException {
    while (!isPolling) {
      wait();
    }
  }

  /** Returns whether to poll again. */
  private synchronized boolean publishState(LogState next) {
    state = next;
    if (next.problem() == null) {
      lastHealthyNanos = System.nanoTime();
    }
    if (next.partitions() == null
        || next.partitions().stream().allMatch(partition -> partition.builder() != null)) {
      lastAssignedNanos = System.nanoTime();
    }
    lastPollNanos = System.nanoTime();
    isPolling = System.nanoTime() - lastRequestNanos < POLL_DURATION.toNanos();
    notifyAll();
    return isPolling;
  }

  private static LogState readState(KafkaOffsetReader reader, EventTimeReader timeReader)
      throws InterruptedException {
    try {
      LogOffsets offsets = reader.readOffsets();
      Instant readTime = Instant.now();
      Map<Integer, String> owners = reader.readOwners();
      List<Integer> unwritable = reader.listUnwritablePartitions(KafkaTopics.CHANGES);
      Map<Integer, Long> waitingOffsets = new HashMap<>();
      for (int index = 0; index < offsets.end().size(); index++) {
        if (offsets.committed().get(index) < offsets.end().get(index)) {
          waitingOffsets.put(index, offsets.committed().get(index));
        }
      }
      Map<Integer, Instant> times = timeReader.readTimes(waitingOffsets, READ_TIMEOUT);
      List<PartitionLag> partitions = new ArrayList<>();
      for (int index = 0; index < offsets.end().size(); index++) {
        Instant time = times.get(index);
        partitions.add(
            new PartitionLag(
                index,
                Math.max(0, offsets.end().get(index) - offsets.committed().get(index)),
                time == null ? null : Math.max(0, Duration.between(time, readTime).toMillis()),
                owners.get(index)));
      }
      return new LogState(
          partitions,
          unwritable.isEmpty() ? null : "Too few in-sync replicas of partitions " + unwritable,
          Duration.ZERO);
    } catch (KafkaException e) {
      return new LogState(null, "Kafka does not answer. " + e.getMessage(), Duration.ZERO);
    }
  }
}
