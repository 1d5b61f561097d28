package io.sablewire.store;

import io.sablewire.runtime.Token;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Starts uploads of image files to the roots. Thread-safe. */
public final class ImageUploader {
  private final ClusterMonitor monitor;
  private final @Nullable Token appendToken;
  private final AtomicLong failureCount = new AtomicLong();
  // The value of failureCount at each root's last failed upload.
  private final Map<RootConnection, Long> lastFailures = new ConcurrentHashMap<>();

  ImageUploader(ClusterMonitor monitor, @Nullable Token appendToken) {
    this.monitor = monitor;
    this.appendToken = appendToken;
  }

  /**
   * Returns an upload that a root has accepted. It avoids the roots whose uploads failed last, and
   * then the root that appends.
   *
   * @throws StoreUnavailableException if no root accepts it
   */
  public ImageUpload startUpload() {
    List<RootConnection> roots = new ArrayList<>(monitor.getSelector().listAppendRoots());
    if (roots.size() > 1) {
      Collections.rotate(roots, -1);
      Collections.shuffle(roots.subList(0, roots.size() - 1));
    }
    Map<RootConnection, Long> failures = Map.copyOf(lastFailures);
    roots.sort(Comparator.comparing(root -> failures.getOrDefault(root, 0L)));
    StoreUnavailableException failure =
        new StoreUnavailableException("Cannot upload an image: no root is reachable", null);
    for (RootConnection root : roots) {
      try {
        return ImageUpload.open(
            root.address,
            monitor.openTransferChannel(root),
            appendToken,
            () -> lastFailures.put(root, failureCount.incrementAndGet()));
      } catch (StoreUnavailableException e) {
        failure = e;
      }
    }
    throw failure;
  }
}
