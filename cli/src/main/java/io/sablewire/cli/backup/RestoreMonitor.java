package io.sablewire.cli.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.DomainState;
import io.sablewire.store.StoreClient;
import io.sablewire.store.StoreUnavailableException;
import io.sablewire.zonedb.backup.ShardRestore;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Follows the builds of the domains that a restore replaced. */
final class RestoreMonitor {
  /** Above the outbox's longest delay between two events of a domain. */
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);

  /** One pass over the replaced domains. */
  private static final class Progress {
    long pendingCount;
    // Rises with each batch of a pending domain, so a long sweep counts as progress.
    long pendingBatchCount;
    long storePosition;
    String example = "";
  }

  private final List<ShardRestore> restores;
  private final StoreClient store;
  private final PrintWriter output;

  RestoreMonitor(List<ShardRestore> restores, StoreClient store, PrintWriter output) {
    this.restores = restores;
    this.store = store;
    this.output = output;
  }

  /** Returns true once all reachable edge nodes serve the domains, or false after a stall. */
  boolean awaitBuilds() throws InterruptedException {
    Stopwatch sinceProgress = Stopwatch.createStarted();
    Stopwatch sinceReport = Stopwatch.createStarted();
    Progress previous = new Progress();
    String status = "";
    while (sinceProgress.elapsed().compareTo(STALL_TIMEOUT) < 0) {
      Thread.sleep(POLL_INTERVAL);
      try {
        Progress progress = readProgress();
        if (progress.pendingCount == 0
            && store.awaitPosition(progress.storePosition, STALL_TIMEOUT).join().isInSync()) {
          output.println("Every reachable edge node serves the restored data");
          return true;
        }
        if (progress.pendingCount != previous.pendingCount
            || progress.pendingBatchCount != previous.pendingBatchCount) {
          sinceProgress.reset().start();
        }
        previous = progress;
        status =
            progress.pendingCount == 0
                ? "an edge node is behind; see 'sablewire sites list'"
                : "%d domains are not built, such as %s"
                    .formatted(progress.pendingCount, progress.example);
      } catch (SQLException | StoreUnavailableException e) {
        status = String.valueOf(e.getMessage());
      }
      if (sinceReport.elapsed().compareTo(REPORT_INTERVAL) > 0) {
        output.println("Waiting: " + status);
        sinceReport.reset().start();
      }
    }
    output.printf(
        "No progress for %d s: %s%nCheck the API nodes, builders and edge nodes. The builds continue without this command.%n",
        STALL_TIMEOUT.toSeconds(), status);
    return false;
  }

  private Progress readProgress() throws SQLException {
    Progress progress = new Progress();
    for (ShardRestore restore : restores) {
      restore.visitVersions(versions -> addPage(progress, versions));
    }
    return progress;
  }

  private void addPage(Progress progress, Map<DnsName, Long> versions) {
    StoreReader.Result result =
        store.read(
            StoreReader.Query.ofDomains(progress.storePosition, List.copyOf(versions.keySet())));
    progress.storePosition = result.position();
    for (DomainState state : result.states()) {
      if (state.hasOpenWork()
          || state.version().number() < requireNonNull(versions.get(state.domain()))) {
        progress.pendingCount++;
        progress.pendingBatchCount += state.sequence();
        if (progress.pendingCount == 1) {
          progress.example = state.domain() + (state.failure() == null ? "" : " (failed)");
        }
      }
    }
  }
}
