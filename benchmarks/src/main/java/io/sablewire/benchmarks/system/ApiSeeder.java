package io.sablewire.benchmarks.system;

import io.sablewire.benchmarks.data.Dataset;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiException;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.RRsetEdit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;

/** Creates zones and their records through the HTTP API, in a closed loop. */
final class ApiSeeder {
  private static final int CONCURRENCY = 1024;

  private final ApiClient client;
  private final ZoneIds zoneIds;

  ApiSeeder(ApiClient client, ZoneIds zoneIds) {
    this.client = client;
    this.zoneIds = zoneIds;
  }

  void seedZones(Dataset dataset) throws InterruptedException {
    Semaphore permits = new Semaphore(CONCURRENCY);
    AtomicReference<Throwable> firstFailure = new AtomicReference<>();
    for (int index = 0; index < dataset.zoneCount() && firstFailure.get() == null; index++) {
      SeededZone zone = dataset.getZone(index);
      permits.acquire();
      var _ =
          createZone(zone)
              .thenCompose(zoneId -> client.editRRsets(zoneId, createEdits(zone)))
              .whenComplete(
                  (_, failure) -> {
                    firstFailure.compareAndSet(null, failure);
                    permits.release();
                  });
    }
    permits.acquire(CONCURRENCY);
    if (firstFailure.get() != null) {
      throw new IllegalStateException("Cannot seed " + dataset, firstFailure.get());
    }
  }

  /** Returns the zone's id, after creating the zone if it does not exist. */
  CompletableFuture<String> createZone(SeededZone zone) {
    if (zoneIds.containsZone(zone)) {
      return CompletableFuture.completedFuture(zoneIds.getId(zone));
    }
    return client
        .createActiveZone(zone.name(), zone.account())
        // A retry after an unknown outcome gets 409 if the first attempt succeeded.
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof ApiException refusal && refusal.getStatus() == 409
                    ? client
                        .fetchJson(ApiRequest.get("/v1/zones?name=" + zone.name()))
                        .thenApply(page -> page.requiredAt("/zones/0"))
                    : CompletableFuture.failedFuture(failure))
        .thenApply(
            created -> {
              zoneIds.putId(zone.name(), created.required("id").asLong());
              return zoneIds.getId(zone);
            });
  }

  private static List<RRsetEdit> createEdits(SeededZone zone) {
    return LongStream.range(0, zone.recordCount())
        .mapToObj(index -> HttpChangeWriter.createEdit(zone, index, zone.getAddress(index, 0)))
        .toList();
  }
}
