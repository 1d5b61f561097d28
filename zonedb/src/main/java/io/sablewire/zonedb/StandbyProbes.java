package io.sablewire.zonedb;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** Probes the standbys after a commit, so that their settings at that time are known. */
final class StandbyProbes {
  /** The outcome of a probe that has failed or has found an unsafe setting. */
  static final long NO_POSITION = -1;

  private static final Duration REPEAT_INTERVAL = Duration.ofMillis(2);

  interface Target {
    /** Returns the flushed WAL position in a probe that starts after this call. */
    CompletableFuture<Long> requestProbe();
  }

  private StandbyProbes() {}

  /**
   * Returns when one standby with safe settings has flushed all commits before this call, when
   * every standby's probe has ended, or after {@code timeout}. The first condition keeps a distant
   * standby from delaying the commits that a nearer one has acknowledged.
   */
  static void awaitProbes(Target primary, List<? extends Target> standbys, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Map<Target, CompletableFuture<Long>> probes = new HashMap<>();
    standbys.forEach(standby -> probes.put(standby, standby.requestProbe()));
    CompletableFuture<?> allProbes =
        CompletableFuture.allOf(probes.values().toArray(CompletableFuture<?>[]::new));
    CompletableFuture<Long> primaryProbe = primary.requestProbe();
    awaitAny(List.of(allProbes, primaryProbe), deadlineNanos);
    long commitPosition = primaryProbe.getNow(NO_POSITION);
    if (commitPosition == NO_POSITION) {
      probes.clear();
    }
    while (!allProbes.isDone() && System.nanoTime() - deadlineNanos < 0) {
      for (Target standby : List.copyOf(probes.keySet())) {
        CompletableFuture<Long> probe = probes.get(standby);
        if (probe == null || !probe.isDone()) {
          continue;
        }
        long position = probe.join();
        if (position == NO_POSITION) {
          probes.remove(standby);
        } else if (position >= commitPosition) {
          return;
        } else {
          awaitAny(List.of(allProbes), System.nanoTime() + REPEAT_INTERVAL.toNanos());
          probes.put(standby, standby.requestProbe());
        }
      }
      List<CompletableFuture<?>> events = new ArrayList<>(probes.values());
      events.add(allProbes);
      awaitAny(events, deadlineNanos);
    }
  }

  private static void awaitAny(List<CompletableFuture<?>> events, long deadlineNanos) {
    try {
      Uninterruptibles.getUninterruptibly(
          CompletableFuture.anyOf(events.toArray(CompletableFuture<?>[]::new)),
          Duration.ofNanos(deadlineNanos - System.nanoTime()));
    } catch (TimeoutException _) {
      // A standby that does not answer cannot be checked, and must not stop the shard.
    } catch (ExecutionException e) {
      throw new IllegalStateException("A probe has ended without a position", e);
    }
  }
}
