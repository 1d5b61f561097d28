package io.sablewire.builder;

import io.sablewire.core.build.StoreReader;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.DomainState;
import io.sablewire.store.StoreClient;
import java.util.List;
import java.util.function.Supplier;

/**
 * Reads the store at or after every position that this builder has seen of the current log,
 * whichever root answers.
 */
final class MonotonicStore implements StoreReader {
  private final StoreClient client;
  private final BuilderMetrics metrics;

  MonotonicStore(StoreClient client, BuilderMetrics metrics) {
    this.client = client;
    this.metrics = metrics;
  }

  long getPosition() {
    return client.getReadPosition();
  }

  @Override
  public Result read(Query query) {
    return startRead(query).get();
  }

  /** The stage's histogram holds the time that a worker waits for the result. */
  @Override
  public Supplier<Result> startRead(Query query) {
    Supplier<Result> pending = client.startNearRead(query);
    return () -> {
      long startNanos = System.nanoTime();
      Result result = pending.get();
      metrics.storeReadStage.recordSince(startNanos);
      return result;
    };
  }

  /** Reads outside a build, so its time is not recorded. */
  Result readLatest(Query query) {
    long minPosition = Math.max(query.minPosition(), getPosition());
    return client.read(new Query(minPosition, query.domains(), query.keys(), query.ranges()));
  }

  List<DomainState> readStates(long minPosition, List<DnsName> domains) {
    return readLatest(Query.ofDomains(minPosition, domains)).states();
  }
}
