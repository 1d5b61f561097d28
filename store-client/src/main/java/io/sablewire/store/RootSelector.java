package io.sablewire.store;

import io.sablewire.runtime.Timeouts;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chooses among the configured roots for reads and appends. Thread-safe. */
final class RootSelector {
  /** Reads leave a root that is silent for this long, or this far behind another root. */
  private static final Duration FAILOVER_TIMEOUT = Timeouts.scaleMillis(300);

  // The monitor's lock, which guards the fields below and the state of the roots.
  private final Object lock;
  private final List<RootConnection> roots;
  private final ReportedHead head;
  private int selectedIndex;
  private long rotationCount;

  RootSelector(Object lock, List<RootConnection> roots, ReportedHead head) {
    this.lock = lock;
    this.roots = roots;
    this.head = head;
  }

  /**
   * Returns the root for the next read: the healthy one with the fewest calls in progress, which
   * gives a slow root less work, or else any in rotation. The previous root wins a tie.
   */
  RootConnection selectRoot(@Nullable RootConnection failedRoot) {
    synchronized (lock) {
      selectedIndex =
          IntStream.range(selectedIndex, selectedIndex + roots.size())
              .mapToObj(index -> roots.get(index % roots.size()))
              .filter(root -> !root.equals(failedRoot) && isHealthy(root))
              .min(Comparator.comparingInt(root -> root.callCount.get()))
              .map(roots::indexOf)
              .orElse((selectedIndex + 1) % roots.size());
      return roots.get(selectedIndex);
    }
  }

  /** Like {@link #selectRoot}, but among the healthy roots in this site if others are distant. */
  RootConnection selectNearRoot(@Nullable RootConnection failedRoot) {
    synchronized (lock) {
      return roots.stream().noneMatch(root -> root.distance.isDistant())
          ? selectRoot(failedRoot)
          : roots.stream()
              .filter(root -> !root.equals(failedRoot) && isHealthy(root))
              .filter(root -> !root.distance.isDistant())
              .min(Comparator.comparingInt(root -> root.callCount.get()))
              .orElseGet(() -> selectRoot(failedRoot));
    }
  }

  /** Returns a healthy root that is not in {@code excludedRoots}, if there is one. */
  Optional<RootConnection> findHealthyRoot(Set<RootConnection> excludedRoots) {
    synchronized (lock) {
      return roots.stream()
          .filter(root -> isHealthy(root) && !excludedRoots.contains(root))
          .findFirst();
    }
  }

  void rotateRoot() {
    synchronized (lock) {
      selectedIndex = Math.floorMod(++rotationCount, roots.size());
    }
  }

  /**
   * Lists the roots that can append, in the order that all clients of a site prefer: the healthy
   * ones first, and of those the near ones. Silent roots are listed only if all are silent.
   */
  List<RootConnection> listAppendRoots() {
    synchronized (lock) {
      List<RootConnection> connectedRoots =
          roots.stream()
              .filter(root -> root.report != null)
              .sorted(Comparator.comparing(root -> root.address.toString()))
              .toList();
      List<RootConnection> responsiveRoots =
          connectedRoots.stream()
              .filter(root -> root.getSilence().compareTo(FAILOVER_TIMEOUT) < 0)
              .sorted(
                  Comparator.comparing((RootConnection root) -> !isHealthy(root))
                      .thenComparing(root -> root.distance.isDistant()))
              .toList();
      return responsiveRoots.isEmpty() ? connectedRoots : responsiveRoots;
    }
  }

  /** Returns whether a read that waits on {@code root} should move to another root. */
  boolean hasBetterRoot(RootConnection root) {
    synchronized (lock) {
      return !isHealthy(root) && roots.stream().anyMatch(this::isHealthy);
    }
  }

  private boolean isHealthy(RootConnection root) {
    return root.report != null
        && root.report.getServingCount() > 0
        && root.report.getLogId() >= head.getLogId()
        && root.getSilence().compareTo(FAILOVER_TIMEOUT) < 0
        && head.getLag(root.report.getPosition()).compareTo(FAILOVER_TIMEOUT) < 0;
  }
}
