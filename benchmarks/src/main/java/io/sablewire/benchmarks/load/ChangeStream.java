package io.sablewire.benchmarks.load;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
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
  private final boolean isBurst;
  private final LatencySeries visibility = new LatencySeries();
  private final LatencySeries replies = new LatencySeries();
  private final LatencySeries sendDelays = new LatencySeries();
  private final Queue<Visibility> nodeVisibilities = new ConcurrentLinkedQueue<>();
  private final AtomicLong remainingReplyCount;
  private final Thread thread;
  private volatile double rate;
  private volatile long stopNanos;
  private volatile boolean isStopped;

  /**
   * How a stream's changes arrive.
   *
   * @param changeCount if positive, exactly this many changes are evenly spaced; otherwise they are
   *     Poisson arrivals until the stream is stopped
   * @param rampUp the rate rises linearly from a tenth of {@code rate} over this time
   * @param maxTimedRate the most changes per second that are timed
   */
  record Arrivals(double rate, long changeCount, Duration rampUp, double maxTimedRate) {}

  ChangeStream(String name, Arrivals arrivals, RandomGenerator random, Submitter submitter) {
    this.name = name;
    isBurst = arrivals.changeCount() > 0;
    rate = arrivals.rate();
    remainingReplyCount = new AtomicLong(arrivals.changeCount());
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("stream-" + name)
            .unstarted(() -> sendChanges(arrivals, random, submitter));
    thread.start();
  }

  private void sendChanges(Arrivals arrivals, RandomGenerator random, Submitter submitter) {
    long startNanos = System.nanoTime();
    long scheduledNanos = startNanos;
    long changeCount = arrivals.changeCount();
    for (long index = 0; rate > 0 && (changeCount == 0 || index < changeCount); index++) {
      while (!isStopped && scheduledNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      }
      // A stream that has fallen behind still sends every change scheduled before it was stopped.
      if (isStopped && scheduledNanos - stopNanos > 0) {
        return;
      }
      boolean isTimed = index % (long) Math.ceil(rate / arrivals.maxTimedRate()) == 0;
      submitter.submitChange(this, scheduledNanos, isTimed);
      double rampFraction =
          Math.clamp((scheduledNanos - startNanos + 1.0) / arrivals.rampUp().toNanos(), 0.1, 1);
      scheduledNanos +=
          (long) (1e9 / (rate * rampFraction) * (changeCount == 0 ? random.nextExponential() : 1));
    }
  }

  /** Sets the changes per second from the next arrival on. */
  public void setRate(double rate) {
    this.rate = rate;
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

  public boolean isBurst() {
    return isBurst;
  }

  public String getName() {
    return name;
  }

  /** Returns the latencies from the scheduled send time to the slowest answering node. */
  public LatencySeries getVisibility() {
    return visibility;
  }

  void addNodeVisibility(Visibility change) {
    nodeVisibilities.add(change);
  }

  /** Returns the latency of each timed change on each node. */
  public List<Visibility> listNodeVisibilities() {
    return List.copyOf(nodeVisibilities);
  }

  /** Returns the latencies from the scheduled send time to the reply. */
  public LatencySeries getReplies() {
    return replies;
  }

  /**
   * Returns how late the generator itself sent each timed change, including its wait for an earlier
   * write to the register. The other latencies include this.
   */
  public LatencySeries getSendDelays() {
    return sendDelays;
  }
}
