package io.sablewire.edge.replication;

import com.google.common.base.Ticker;
import io.sablewire.store.proto.ReplicationRpc.Heartbeat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time since the replica last held the whole edge log, as far as this node knows. Unlike a lag,
 * it also grows while no news of the log arrives. Thread-safe. See journal/data-age.md.
 */
public final class DataAge {
  private static final Logger LOG = LoggerFactory.getLogger(DataAge.class);
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);

  /**
   * Pending samples lie apart by one part in this many of their span, which bounds their number.
   */
  private static final int PRECISION_DIVISOR = 256;

  /** At {@code nanos} of this process's clock, the log had no record after {@code position}. */
  private record Sample(long position, long nanos) {}

  private final Ticker ticker;
  private final LongSupplier appliedPosition;
  // The samples whose position is not applied yet, oldest first.
  private final Deque<Sample> pendingSamples = new ArrayDeque<>();
  private @Nullable Sample latestSample;
  private long currentNanos;
  private boolean hasBeenCurrent;
  private boolean isLoaded;

  /** {@code appliedPosition} is negative while the answers may lack records up to the position. */
  DataAge(Ticker ticker, LongSupplier appliedPosition) {
    this.ticker = ticker;
    this.appliedPosition = appliedPosition;
    currentNanos = ticker.read();
  }

  /** Records that the log ended at or before {@code position} at the time {@code age} ago. */
  synchronized void recordLogEnd(long position, Duration age) {
    Sample sample = new Sample(position, ticker.read() - Math.max(0, age.toNanos()));
    if (latestSample != null && sample.nanos() - latestSample.nanos() <= 0) {
      return;
    }
    consumeSamples();
    latestSample = sample;
    if (pendingSamples.isEmpty()
        || sample.nanos() - pendingSamples.getLast().nanos()
            >= (sample.nanos() - pendingSamples.getFirst().nanos()) / PRECISION_DIVISOR) {
      pendingSamples.addLast(sample);
    }
  }

  /**
   * Passes the latest sample on to a child. Without one, or if this node {@code isCutOff} and may
   * never reach it, the child gets this node's own age.
   */
  synchronized Heartbeat.Builder addLogEnd(Heartbeat.Builder heartbeat, boolean isCutOff) {
    Sample sample = latestSample;
    if ((sample == null || isCutOff) && (hasBeenCurrent || isLoaded)) {
      consumeSamples();
      long position = appliedPosition.getAsLong();
      sample = position > 0 ? new Sample(position, currentNanos) : sample;
    }
    return sample == null
        ? heartbeat
        : heartbeat
            .setLogEndPosition(sample.position())
            .setLogEndAgeNanos(ticker.read() - sample.nanos());
  }

  /** Forgets the positions of a previous log. */
  synchronized void forgetPositions() {
    pendingSamples.clear();
    latestSample = null;
  }

  /** A node that has never been current counts from its first start. */
  public synchronized Duration getAge() {
    consumeSamples();
    return Duration.ofNanos(ticker.read() - currentNanos);
  }

  private void consumeSamples() {
    long position = appliedPosition.getAsLong();
    while (!pendingSamples.isEmpty() && pendingSamples.getFirst().position() <= position) {
      advanceTo(pendingSamples.removeFirst());
    }
    if (latestSample != null && latestSample.position() <= position) {
      advanceTo(latestSample);
    }
  }

  private void advanceTo(Sample sample) {
    if (!hasBeenCurrent || sample.nanos() - currentNanos > 0) {
      currentNanos = sample.nanos();
      hasBeenCurrent = true;
    }
  }

  /** Continues from the age that {@link #saveAge} has left in {@code file}. */
  public synchronized void loadAge(Path file) throws IOException {
    if (Files.exists(file)) {
      Duration age = Duration.between(Files.getLastModifiedTime(file).toInstant(), Instant.now());
      currentNanos = ticker.read() - Math.max(0, age.toNanos());
      isLoaded = true;
    }
  }

  /** Stores the age as the modification time of an empty file, which no crash can tear. */
  void saveAge(Path file) throws IOException {
    if (!Files.exists(file)) {
      Files.createFile(file);
    }
    Files.setLastModifiedTime(file, FileTime.from(Instant.now().minus(getAge())));
  }

  /** Runs until interrupted. */
  public void runSaves(Path file) throws InterruptedException {
    while (true) {
      try {
        saveAge(file);
      } catch (IOException e) {
        LOG.debug("Cannot store the data age in file={}", file, e);
      }
      Thread.sleep(SAVE_INTERVAL);
    }
  }
}
