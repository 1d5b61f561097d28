package io.sablewire.api.status;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.store.BuildState;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Follows each awaited change with one subscription at a root, however many clients wait for it.
 * Thread-safe.
 */
final class ProgressWatcher {
  /** Waiters check their clients and the database's history this often. */
  private static final Duration SUBSCRIPTION_TIMEOUT = Duration.ofSeconds(1);

  /** Bounds the calls for a busy domain, and those to an earlier release, which answers at once. */
  private static final Duration MIN_CALL_INTERVAL = Duration.ofMillis(50);

  /** Returns a domain's state after a batch that follows {@code position}, or after the timeout. */
  @FunctionalInterface
  interface NextStateReader {
    StoreReader.Result readNextState(DnsName domain, long version, long position, Duration timeout);
  }

  private record Key(long logId, DnsName domain, DomainVersion version, BuildState progress) {}

  private final NextStateReader reader;
  private final Map<Key, CompletableFuture<StoreReader.Result>> subscriptions =
      new ConcurrentHashMap<>();

  ProgressWatcher(NextStateReader reader) {
    this.reader = reader;
  }

  /**
   * Completes with a state in which {@code change} has another progress than in {@code known}, or
   * with the latest one after at most {@link #SUBSCRIPTION_TIMEOUT}. {@code known} is from the log
   * {@code logId}.
   */
  CompletableFuture<StoreReader.Result> awaitProgress(
      long logId, Change change, StoreReader.Result known) {
    Key key = new Key(logId, change.domain(), change.version(), getProgress(change, known));
    return subscriptions.computeIfAbsent(
        key,
        _ ->
            CompletableFuture.supplyAsync(
                () -> {
                  try {
                    return followChange(change, known);
                  } finally {
                    subscriptions.remove(key);
                  }
                },
                Thread::startVirtualThread));
  }

  private StoreReader.Result followChange(Change change, StoreReader.Result known) {
    long endNanos = System.nanoTime() + SUBSCRIPTION_TIMEOUT.toNanos();
    StoreReader.Result latest = known;
    while (true) {
      long startNanos = System.nanoTime();
      latest =
          reader.readNextState(
              change.domain(),
              change.version().number(),
              latest.position(),
              Duration.ofNanos(Math.max(0, endNanos - startNanos)));
      BuildState progress = getProgress(change, latest);
      if (progress != getProgress(change, known)) {
        return latest;
      }
      Uninterruptibles.sleepUninterruptibly(
          MIN_CALL_INTERVAL.minusNanos(System.nanoTime() - startNanos));
      // The waiters of a built change have further checks, which any batch may satisfy.
      if (System.nanoTime() - endNanos >= 0
          || (progress == BuildState.IN_SYNC && latest.position() != known.position())) {
        return latest;
      }
    }
  }

  private static BuildState getProgress(Change change, StoreReader.Result result) {
    return result.states().getFirst().getProgress(change);
  }
}
