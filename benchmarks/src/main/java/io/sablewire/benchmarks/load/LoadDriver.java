package io.sablewire.benchmarks.load;

import io.sablewire.benchmarks.data.Randomness;
import io.sablewire.benchmarks.load.ChangeStream.Arrivals;
import io.sablewire.benchmarks.load.ChangeWriter.Outcome;
import io.sablewire.benchmarks.load.Findings.Kind;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Runs change streams through one writer and one tracker. Two drivers share no connection or
 * thread, like two customers, and must not write the same register.
 */
public final class LoadDriver implements AutoCloseable {
  /** Past this count a change is not sent and counts as refused. */
  private static final int MAX_OUTSTANDING_CHANGES = 400_000;

  /** Changes are sampled so that confirming them costs a stream at most this many queries. */
  private static final int MAX_CONFIRMATIONS_PER_SECOND = 9_000;

  /** Past this many registers, only the timed changes to distinct names are kept and read back. */
  private static final int MAX_UNTIMED_HISTORIES = 500_000;

  private static final int MAX_READ_BACK_QUERIES = 500_000;

  /** Distant sites answer only a few thousand queries a second, because of their round trips. */
  private static final int MAX_READ_BACK_QUERIES_WITH_PROBES = 50_000;

  private final ChangeWriter writer;
  private final ProbeSettings settings;
  private final Findings findings;
  private final long seed;
  private final VisibilityTracker tracker;
  private final long runNonce = ThreadLocalRandom.current().nextLong();
  private final Map<Register, RegisterHistory> histories = new ConcurrentHashMap<>(1 << 20);
  private final List<ChangeStream> streams = new CopyOnWriteArrayList<>();
  private final AtomicInteger outstandingCount = new AtomicInteger();

  /** Takes ownership of {@code writer}. */
  public LoadDriver(ChangeWriter writer, ProbeSettings settings, Findings findings, long seed)
      throws IOException {
    this.writer = writer;
    this.settings = settings;
    this.findings = findings;
    this.seed = seed;
    tracker = new VisibilityTracker(settings, findings);
  }

  /** Starts Poisson arrivals at {@code rate} changes per second. */
  public ChangeStream startStream(String name, double rate, Workload workload) {
    return startStream(name, rate, Duration.ZERO, workload);
  }

  /** Starts Poisson arrivals that reach {@code rate} changes per second after {@code rampUp}. */
  public ChangeStream startStream(String name, double rate, Duration rampUp, Workload workload) {
    return startStream(
        name, new Arrivals(rate, 0, rampUp, limitTimedRate(settings.maxTimedRate())), workload);
  }

  /** Starts {@code changeCount} changes, evenly spaced over one second. */
  public ChangeStream startBurst(String name, int changeCount, Workload workload) {
    double timedRate = settings.probePort() == 0 ? changeCount : settings.maxTimedRate();
    return startStream(
        name,
        new Arrivals(changeCount, changeCount, Duration.ZERO, limitTimedRate(timedRate)),
        workload);
  }

  private double limitTimedRate(double rate) {
    return Math.min(rate, (double) MAX_CONFIRMATIONS_PER_SECOND / settings.nodes().size());
  }

  private ChangeStream startStream(String name, Arrivals arrivals, Workload workload) {
    SplittableRandom random = new SplittableRandom(Randomness.hash(seed, streams.size()));
    RandomGenerator selections = random.split();
    ChangeStream stream =
        new ChangeStream(
            name,
            arrivals,
            random,
            (source, scheduledNanos, isTimed) ->
                submitChange(
                    source, selectHistory(workload, selections, isTimed), scheduledNanos, isTimed));
    streams.add(stream);
    return stream;
  }

  private RegisterHistory selectHistory(
      Workload workload, RandomGenerator random, boolean isTimed) {
    if (workload.hasDistinctRegisters() && !isTimed && histories.size() >= MAX_UNTIMED_HISTORIES) {
      return new RegisterHistory(
          workload.selectRegisters(random).findFirst().orElseThrow(), runNonce);
    }
    Stream<Register> registers =
        isTimed ? workload.selectRegisters(random) : workload.selectUntimedRegisters(random);
    RegisterHistory first = null;
    for (Iterator<Register> candidates = registers.iterator(); candidates.hasNext(); ) {
      RegisterHistory history =
          histories.computeIfAbsent(
              candidates.next(), register -> new RegisterHistory(register, runNonce));
      if (history.isIdle()) {
        return history;
      }
      first = first == null ? history : first;
    }
    return Objects.requireNonNull(first, "The workload selected no register");
  }

  private void submitChange(
      ChangeStream stream, RegisterHistory history, long scheduledNanos, boolean isTimed) {
    if (outstandingCount.incrementAndGet() > MAX_OUTSTANDING_CHANGES) {
      recordRefusal(
          stream, scheduledNanos, isTimed, "outstanding changes exceed " + MAX_OUTSTANDING_CHANGES);
      return;
    }
    history.appendWrite(ordinal -> sendChange(stream, history, ordinal, scheduledNanos, isTimed));
  }

  private CompletableFuture<Void> sendChange(
      ChangeStream stream,
      RegisterHistory history,
      int ordinal,
      long scheduledNanos,
      boolean isTimed) {
    if (isTimed) {
      stream.getSendDelays().addSample(scheduledNanos, System.nanoTime() - scheduledNanos);
    }
    CompletableFuture<Outcome> reply =
        writer
            .writeValue(history.register, history.getValue(ordinal))
            .exceptionally(failure -> new Outcome(failure.toString(), true));
    Supplier<CompletableFuture<Visibility>> watcher =
        () -> tracker.watchChange(history, ordinal, scheduledNanos, settings.nodes().size());
    // A change can be visible before its reply, but it counts only if that reply says it is saved.
    Optional<CompletableFuture<Visibility>> visibility =
        isTimed ? Optional.of(watcher.get()) : Optional.empty();
    return reply.thenAccept(
        outcome -> {
          history.recordOutcome(ordinal, outcome);
          if (!outcome.isSaved()) {
            visibility.ifPresent(watch -> watch.cancel(false));
            recordRefusal(
                stream, scheduledNanos, isTimed, history.register + ": " + outcome.refusal());
            return;
          }
          boolean isLastReply =
              stream.recordReply(scheduledNanos, System.nanoTime() - scheduledNanos);
          if (isTimed || isLastReply) {
            recordVisibility(stream, history, visibility.orElseGet(watcher));
          } else {
            outstandingCount.decrementAndGet();
          }
        });
  }

  private void recordRefusal(
      ChangeStream stream, long scheduledNanos, boolean isTimed, String description) {
    findings.add(Kind.REFUSED_CHANGE, description);
    stream.recordReply(scheduledNanos, LatencySeries.INFINITE);
    if (isTimed) {
      addSample(stream, Visibility.ofRefusal(scheduledNanos, settings.nodes().size()));
    }
    outstandingCount.decrementAndGet();
  }

  private void recordVisibility(
      ChangeStream stream, RegisterHistory history, CompletableFuture<Visibility> visibility) {
    var _ =
        visibility.thenAccept(
            change -> {
              if (change.getLatencyNanos() == LatencySeries.INFINITE) {
                findings.add(Kind.VISIBILITY_TIMEOUT, history.register.toString());
              }
              addSample(stream, change);
              outstandingCount.decrementAndGet();
            });
  }

  private void addSample(ChangeStream stream, Visibility change) {
    stream.getVisibility().addSample(change.scheduledNanos(), change.getLatencyNanos());
    stream.addNodeVisibility(change);
  }

  /** Stops all streams and waits until each change is visible, refused or timed out. */
  public void drainStreams() {
    streams.forEach(ChangeStream::stop);
    waitUntilOutstandingAtMost(0);
  }

  /**
   * Stops all streams. A saved change that is not visible after {@code timeout} gets an infinite
   * latency; one without a reply stays outstanding.
   */
  public void abortStreams(Duration timeout) {
    streams.forEach(ChangeStream::stop);
    waitUntilDrained(timeout);
    tracker.expireWatches();
    waitUntilDrained(Duration.ofMillis(500));
  }

  private void waitUntilDrained(Duration timeout) {
    long startNanos = System.nanoTime();
    while (outstandingCount.get() > 0 && System.nanoTime() - startNanos < timeout.toNanos()) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  /** Returns how far the node was behind half of the nodes since the last call. */
  public Duration takeNodeLag(int nodeIndex) {
    return tracker.takeNodeLag(nodeIndex);
  }

  /**
   * Checks that the last saved write of every register is served: by all nodes or, in a large run,
   * by one at random. Returns the number of registers checked.
   */
  public long readBackRegisters() {
    drainStreams();
    int nodeCount = settings.nodes().size();
    int maxQueryCount =
        settings.probePort() == 0 ? MAX_READ_BACK_QUERIES : MAX_READ_BACK_QUERIES_WITH_PROBES;
    int requiredNodeCount = (long) histories.size() * nodeCount <= maxQueryCount ? nodeCount : 1;
    long registerCount = 0;
    for (RegisterHistory history : histories.values()) {
      if (history.getSavedOrdinal() == 0 || findings.hasViolation()) {
        continue;
      }
      waitUntilOutstandingAtMost(QuerySocket.computeWindow(settings.nodes()) / requiredNodeCount);
      outstandingCount.incrementAndGet();
      registerCount++;
      var _ =
          tracker
              .watchChange(
                  history,
                  history.isOrdered() ? history.getSavedOrdinal() : 1,
                  System.nanoTime(),
                  requiredNodeCount)
              .thenAccept(
                  change -> {
                    if (change.getLatencyNanos() == LatencySeries.INFINITE) {
                      findings.add(Kind.LOST_CHANGE, history.register.toString());
                    }
                    outstandingCount.decrementAndGet();
                  });
    }
    waitUntilOutstandingAtMost(0);
    return registerCount;
  }

  private void waitUntilOutstandingAtMost(int count) {
    while (outstandingCount.get() > count && tracker.isRunning()) {
      LockSupport.parkNanos(100_000);
    }
  }

  public List<ChangeStream> getStreams() {
    return List.copyOf(streams);
  }

  /** Returns the number of changes that await their reply or, if timed, their visibility. */
  public int getOutstandingCount() {
    return outstandingCount.get();
  }

  public long getQueryCount() {
    return tracker.getQueryCount();
  }

  @Override
  public void close() {
    streams.forEach(ChangeStream::stop);
    tracker.close();
    writer.close();
  }
}
