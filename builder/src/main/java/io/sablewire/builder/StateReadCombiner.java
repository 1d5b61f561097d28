package io.sablewire.builder;

import io.sablewire.core.build.StoreReader.Result;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.DomainState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Reads domain states with one call in flight, and combines the requests that arrive meanwhile. One
 * edge-log request acknowledges the batches of many builds at once, and a call for each would cost
 * both nodes more than the reads do. The callers bound the requests. Thread-safe.
 */
final class StateReadCombiner {
  private static final int MAX_DOMAINS_PER_CALL = 2048;

  private record Request(
      long minPosition, List<DnsName> domains, CompletableFuture<List<DomainState>> states) {}

  private final BiFunction<Long, List<DnsName>, CompletableFuture<Result>> store;
  // The fields below are guarded by this.
  private final Queue<Request> requests = new ArrayDeque<>();
  private boolean isReading;

  /** {@code store} reads the states of domains at or after a position, and must not throw. */
  StateReadCombiner(BiFunction<Long, List<DnsName>, CompletableFuture<Result>> store) {
    this.store = store;
  }

  /** Returns the states of {@code domains}, in order, at or after {@code minPosition}. */
  CompletableFuture<List<DomainState>> readStates(long minPosition, List<DnsName> domains) {
    Request request = new Request(minPosition, domains, new CompletableFuture<>());
    synchronized (this) {
      requests.add(request);
      if (isReading) {
        return request.states();
      }
      isReading = true;
    }
    startCall();
    return request.states();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback completes each request.
  private void startCall() {
    List<Request> combined = new ArrayList<>();
    List<DnsName> domains = new ArrayList<>();
    synchronized (this) {
      while (!requests.isEmpty() && domains.size() < MAX_DOMAINS_PER_CALL) {
        combined.add(requests.remove());
        domains.addAll(combined.getLast().domains());
      }
      if (combined.isEmpty()) {
        isReading = false;
        return;
      }
    }
    long minPosition = combined.stream().mapToLong(Request::minPosition).max().orElseThrow();
    store
        .apply(minPosition, domains)
        .whenComplete(
            (result, error) -> {
              int index = 0;
              for (Request request : combined) {
                int start = index;
                index += request.domains().size();
                if (error == null) {
                  request.states().complete(result.states().subList(start, index));
                } else {
                  request.states().completeExceptionally(error);
                }
              }
              startCall();
            });
  }
}
