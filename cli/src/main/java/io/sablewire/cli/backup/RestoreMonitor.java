package io.sablewire.cli.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.DomainState;
import io.sablewire.store.StoreClient;
import io.sablewire.store.StoreUnavailableException;
import io.sablewire.zonedb.backup.DomainVersionScan;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Follows the builds of all domains of the restored partitions. Those that did not differ count
 * too, because an earlier, interrupted restore may have replaced them.
 */
final class RestoreMonitor {
  /** Above the outbox's longest delay between two events of a domain. */
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(2);

  /** The scan of a large zone writes no batch until it ends. */
  private static final Duration SCAN_TIMEOUT = Duration.ofMinutes(30);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);

  private static final int MAX_PENDING_DOMAINS = 200_000;
  private static final int STATES_PER_READ = 2048;

  /** One pass over the pending domains. */
  private static final class Progress {
    long pendingCount;
    long builtCount;
    // Rises with each batch of a pending domain, so each step of an image counts as progress.
    long pendingBatchCount;
    boolean hasDelayedZone;

    String example = "";
  }

  private final DomainVersionScan scan;
  private final StoreClient store;
  private final PrintWriter output;
  private final Map<DnsName, Long> pendingVersions = new HashMap<>();
  private boolean isScanComplete;
  private long storePosition;

  RestoreMonitor(DomainVersionScan scan, StoreClient store, PrintWriter output) {
    this.scan = scan;
    this.store = store;
    this.output = output;
  }

  /** Returns true once all reachable edge nodes serve the domains, or false after a stall. */
  boolean awaitBuilds() throws InterruptedException {
    Stopwatch sinceProgress = Stopwatch.createStarted();
    Stopwatch sinceReport = Stopwatch.createStarted();
    Progress previous = new Progress();
    String status = "";
    while (sinceProgress.elapsed().compareTo(previous.hasDelayedZone ? SCAN_TIMEOUT : STALL_TIMEOUT)
        < 0) {
      Thread.sleep(POLL_INTERVAL);
      try {
        Progress progress = readProgress();
        if (isScanComplete
            && progress.pendingCount == 0
            && store.awaitPosition(storePosition, STALL_TIMEOUT).join().isInSync()) {
          output.println("Every reachable edge node serves the restored data");
          return true;
        }
        if (progress.builtCount > 0 || progress.pendingBatchCount != previous.pendingBatchCount) {
          sinceProgress.reset().start();
        }
        previous = progress;
        status =
            progress.pendingCount == 0
                ? "an edge node is behind; see 'sablewire sites list'"
                : "at least %d domains are not built, such as %s"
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
        sinceProgress.elapsed().toSeconds(), status);
    return false;
  }

  private Progress readProgress() throws SQLException {
    Progress progress = new Progress();
    while (!isScanComplete && pendingVersions.size() < MAX_PENDING_DOMAINS) {
      Map<DnsName, Long> page = scan.readNextPage();
      pendingVersions.putAll(page);
      isScanComplete = page.isEmpty();
    }
    for (List<DnsName> domains :
        Lists.partition(List.copyOf(pendingVersions.keySet()), STATES_PER_READ)) {
      addPage(progress, domains);
    }
    return progress;
  }

  private void addPage(Progress progress, List<DnsName> domains) {
    StoreReader.Result result = store.read(StoreReader.Query.ofDomains(storePosition, domains));
    storePosition = result.position();
    for (DomainState state : result.states()) {
      if (!state.isSettled()
          || state.version().number() < requireNonNull(pendingVersions.get(state.domain()))) {
        progress.pendingCount++;
        progress.hasDelayedZone |= state.failure() == null && !state.isSettled();
        progress.pendingBatchCount += state.sequence();
        if (progress.pendingCount == 1) {
          progress.example = state.domain() + (state.failure() == null ? "" : " (failed)");
        }
      } else {
        pendingVersions.remove(state.domain());
        progress.builtCount++;
      }
    }
  }
}
