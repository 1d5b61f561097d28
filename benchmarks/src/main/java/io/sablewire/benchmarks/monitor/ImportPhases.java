package io.sablewire.benchmarks.monitor;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Follows the next import job of a zone, and records when it enters each phase. */
public final class ImportPhases implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final Map<String, Long> startTimes = new LinkedHashMap<>();
  private final Thread thread;

  /** {@code listener} gets the name of each phase when it begins. */
  public ImportPhases(ApiClient client, String zoneId, Consumer<String> listener) {
    ApiRequest request = ApiRequest.get(ApiClient.getZonePath(zoneId) + "/imports");
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("import-phases")
            .unstarted(() -> followJob(client, request, listener));
    thread.start();
  }

  private void followJob(ApiClient client, ApiRequest request, Consumer<String> listener) {
    try {
      while (true) {
        client
            .fetchJson(request)
            .thenApply(reply -> reply.path("imports").valueStream().toList())
            .exceptionally(_ -> List.of())
            .join()
            .stream()
            .filter(job -> job.path("state").asText().equals("staging"))
            .forEach(job -> recordPhase(job, listener));
        Thread.sleep(hasJob() ? POLL_INTERVAL : Duration.ofMillis(1));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void recordPhase(JsonNode job, Consumer<String> listener) {
    String phase = job.path("phase").asText();
    if (startTimes.putIfAbsent(phase, System.nanoTime()) == null) {
      listener.accept(phase);
    }
  }

  public synchronized boolean hasJob() {
    return !startTimes.isEmpty();
  }

  /** Returns the phases that have been observed, in order, with their start times. */
  public synchronized Map<String, Long> getStartTimes() {
    return new LinkedHashMap<>(startTimes);
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
