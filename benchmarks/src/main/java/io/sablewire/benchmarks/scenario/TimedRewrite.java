package io.sablewire.benchmarks.scenario;

import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.load.SwitchWatcher;
import io.sablewire.benchmarks.monitor.ImportPhases;
import io.sablewire.benchmarks.report.RewriteTables;
import io.sablewire.benchmarks.report.RewriteTables.Timeline;
import io.sablewire.benchmarks.system.SablewireTarget;
import io.sablewire.benchmarks.system.Target.AcceptedImport;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** An import of a large zone in the background, with the times of its phases. */
final class TimedRewrite {
  private static final Duration SWITCH_TIMEOUT = Duration.ofMinutes(10);

  private final BenchRun run;
  private final SwitchWatcher switches;
  private final @Nullable ImportPhases phases;
  private final CompletableFuture<Window> completion;
  private volatile @Nullable Long savedNanos;
  private volatile long burstEndNanos = System.nanoTime();

  /** Starts to import {@code revision}. */
  TimedRewrite(BenchRun run, LargeZone revision) throws IOException {
    this.run = run;
    switches =
        new SwitchWatcher(
            revision.zone(), revision.revision(), run.target.getDnsAddresses(), run.findings);
    phases =
        run.target instanceof SablewireTarget sablewire
            ? new ImportPhases(
                sablewire.getClient(),
                sablewire.getZoneId(revision.zone()),
                phase -> run.markEvent("rewrite " + phase))
            : null;
    long startNanos = run.markEvent("rewrite started");
    completion =
        CompletableFuture.supplyAsync(
            () -> importRevision(revision, startNanos),
            task -> Thread.ofPlatform().daemon().name("rewrite").start(task));
  }

  private Window importRevision(LargeZone revision, long startNanos) {
    try (switches) {
      AcceptedImport accepted;
      try (phases) {
        accepted = revision.importFile(run);
      }
      savedNanos = run.markEvent("rewrite saved");
      accepted.waitUntilVisible();
      long inSyncNanos = run.markEvent("rewrite in sync");
      if (!switches.waitUntilSwitched(SWITCH_TIMEOUT)) {
        throw new IllegalStateException(
            "A node does not serve %s %s after the API reported it in sync"
                .formatted(revision, SWITCH_TIMEOUT));
      }
      run.markEvent("rewrite visible");
      return new Window(
          startNanos, switches.getSwitchTimes().values().stream().reduce(inSyncNanos, Math::max));
    } catch (IOException | InterruptedException e) {
      throw new CompletionException(e);
    }
  }

  /** An import replaces the edits that were saved before its request arrived. */
  void waitForImportJob() throws InterruptedException {
    while (phases != null && !phases.hasJob() && savedNanos == null && !completion.isDone()) {
      Thread.sleep(1);
    }
  }

  void recordBurstEnd() {
    burstEndNanos = System.nanoTime();
  }

  /** Returns the window from the first byte until every answering node serves the rewrite. */
  Window waitUntilVisible() {
    return completion.join();
  }

  Timeline getTimeline() {
    Map<String, Long> starts = phases == null ? new LinkedHashMap<>() : phases.getStartTimes();
    Long timeNanos = savedNanos;
    if (timeNanos != null) {
      starts.put(RewriteTables.SAVED, timeNanos);
    }
    return new Timeline(starts, switches.getSwitchTimes(), burstEndNanos);
  }
}
