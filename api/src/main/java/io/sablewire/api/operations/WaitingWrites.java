package io.sablewire.api.operations;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** The sampled writes of this node that are not yet saved, or not yet visible. Thread-safe. */
final class WaitingWrites {
  /** A client that retries leaves shorter gaps than this between its attempts. */
  private static final Duration FAILURE_RETENTION = Duration.ofSeconds(10);

  /** One write, compared by identity. */
  static final class Entry {
    private final long startNanos;
    private boolean isSaved;

    private Entry(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  private final Ticker ticker;
  // In order of their start. Bounded by the sample rate and the timeouts of writes and samples.
  private final SequencedSet<Entry> entries = new LinkedHashSet<>();
  // The writes that have timed out since the last saved one.
  private boolean isFailing;
  private long firstFailedStartNanos;
  private long lastFailureNanos;

  WaitingWrites(Ticker ticker) {
    this.ticker = ticker;
  }

  synchronized Entry addWrite() {
    Entry entry = new Entry(ticker.read());
    entries.add(entry);
    return entry;
  }

  synchronized void markSaved(Entry entry) {
    entry.isSaved = true;
    isFailing = false;
  }

  /** Removes a write that is visible, or was refused through no fault of the cluster. */
  synchronized void removeWrite(Entry entry) {
    entries.remove(entry);
  }

  /** Removes a write that could not be saved. Its wait continues with the client's retries. */
  synchronized void removeFailedWrite(Entry entry) {
    entries.remove(entry);
    if (!hasRecentFailure()) {
      firstFailedStartNanos = entry.startNanos;
    }
    isFailing = true;
    lastFailureNanos = ticker.read();
  }

  /** Returns for how long writes have waited to be saved. */
  synchronized Duration getUnsavedAge() {
    long now = ticker.read();
    long ageNanos = hasRecentFailure() ? now - firstFailedStartNanos : 0;
    for (Entry entry : entries) {
      if (!entry.isSaved) {
        ageNanos = Math.max(ageNanos, now - entry.startNanos);
      }
    }
    return Duration.ofNanos(ageNanos);
  }

  /** Returns the ages of the saved writes that are not visible, oldest first. */
  synchronized List<Duration> listSavedAges() {
    long now = ticker.read();
    return entries.stream()
        .filter(entry -> entry.isSaved)
        .map(entry -> Duration.ofNanos(now - entry.startNanos))
        .toList();
  }

  private boolean hasRecentFailure() {
    return isFailing && ticker.read() - lastFailureNanos < FAILURE_RETENTION.toNanos();
  }
}
