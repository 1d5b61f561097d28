package io.sablewire.benchmarks.load;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/** An open-loop source of changes and their latencies. It never waits for a reply. */
public final class ChangeStream {
  /** Sends one change. A timed change is polled at once; the others only in the read-back. */
  interface Submitter {
    void submitChange(ChangeStream stream, long scheduledNanos, boolean isTimed);
  }

  private final String name;
  private final LatencySeries visibility = new LatencySeries();
  private final LatencySeries replies = new LatencySeries();
  private final LatencySeries sendDelays = new LatencySeries();
  private final AtomicLong remainingReplyCount;
  private final Thread thread;
  private volatile long stopNanos;
  private volatile boolean isStopped;

  /**
   * Sends Poisson arrivals until stopped or, if {@code changeCount} is positive, exactly that many
   * evenly spaced changes.
   */
  ChangeStream(
      String name,
      double rate,
      long changeCount,
      int timedInterval,
      RandomGenerator random,
      Submitter submitter) {
    this.name = name;
    remainingReplyCount = new AtomicLong(changeCount);
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("stream-" + name)
            .unstarted(() -> sendChanges(rate, changeCount, timedInterval, random, submitter));
    thread.start();
  }

  private void sendChanges(
      double rate,
      long changeCount,
      int timedInterval,
      RandomGenerator random,
      Submitter submitter) {
    long scheduledNanos = System.nanoTime();
    for (long index = 0; rate > 0 && (changeCount == 0 || index < changeCount); index++) {
      while (!isStopped && scheduledNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      }
      // A stream that has fallen behind still sends every change scheduled before it was stopped.
      if (isStopped && scheduledNanos - stopNanos > 0) {
        return;
      }
      boolean isTimed = index % timedInterval == 0;
      if (isTimed) {
        sendDelays.addSample(scheduledNanos, System.nanoTime() - scheduledNanos);
      }
      submitter.submitChange(this, scheduledNanos, isTimed);
      scheduledNanos += (long) (1e9 / rate * (changeCount == 0 ? random.nextExponential() : 1));
    }
  }

  /** Records a reply and returns whether it is the last of a stream with a fixed count. */
  boolean recordReply(long scheduledNanos, long latencyNanos) {
    replies.addSample(scheduledNanos, latencyNanos);
    return remainingReplyCount.decrementAndGet() == 0;
  }

  /** Ends the stream and returns once its last change has been sent. */
  public void stop() {
    if (!isStopped) {
      stopNanos = System.nanoTime();
      isStopped = true;
    }
    LockSupport.unpark(thread);
    waitUntilSent();
  }

  public void waitUntilSent() {
    Uninterruptibles.joinUninterruptibly(thread);
  }

  public String getName() {
    return name;
  }

  /** Returns the latencies from the scheduled send time to the slowest answering node. */
  public LatencySeries getVisibility() {
    return visibility;
  }

  /** Returns the latencies from the scheduled send time to the reply. */
  public LatencySeries getReplies() {
    return replies;
  }

  /** Returns how late the generator itself sent each change. The other latencies include this. */
  public LatencySeries getSendDelays() {
    return sendDelays;
  }
}
