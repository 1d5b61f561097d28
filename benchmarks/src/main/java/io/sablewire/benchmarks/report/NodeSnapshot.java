package io.sablewire.benchmarks.report;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ImmutableMap;
import io.sablewire.benchmarks.monitor.ClusterMonitor;
import io.sablewire.benchmarks.system.ProcessUsage;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import io.sablewire.runtime.UsageException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;

/**
 * One node's counters at one time. What cannot be read, as on a stopped node, is zero.
 *
 * @param samples the Prometheus samples, keyed by name and labels
 */
public record NodeSnapshot(
    NodeEntry node, long timeNanos, Map<String, Double> samples, ProcessUsage usage) {
  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * Returns the snapshots by node name.
   *
   * @param probePort the port of {@code bench probe} on each host, or 0 if there is none
   */
  public static Map<String, NodeSnapshot> captureCluster(ClusterFile cluster, int probePort) {
    try (HttpClient client =
        cluster.createHttpClientBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return cluster.nodes().stream()
          .gather(Gatherers.mapConcurrent(100, node -> captureNode(client, node, probePort)))
          .collect(
              ImmutableMap.toImmutableMap(
                  snapshot -> snapshot.node().name(), snapshot -> snapshot));
    }
  }

  private static NodeSnapshot captureNode(HttpClient client, NodeEntry node, int probePort) {
    Map<String, Double> samples =
        Optional.ofNullable(node.adminUrl())
            .flatMap(url -> fetchText(client, url + "/metrics"))
            .map(NodeSnapshot::parseSamples)
            .orElse(Map.of());
    ProcessUsage usage =
        probePort == 0 ? ProcessUsage.measureNode(node) : fetchUsage(client, node, probePort);
    return new NodeSnapshot(node, System.nanoTime(), samples, usage);
  }

  private static ProcessUsage fetchUsage(HttpClient client, NodeEntry node, int probePort) {
    String host = ClusterMonitor.getHost(node);
    Optional<String> text =
        fetchText(client, "http://%s:%d/%s".formatted(host, probePort, node.name()));
    try {
      return text.isEmpty() ? ProcessUsage.UNKNOWN : JSON.readValue(text.get(), ProcessUsage.class);
    } catch (JsonProcessingException e) {
      throw new UsageException("%s:%d is not a 'bench probe': %s", host, probePort, e);
    }
  }

  private static Optional<String> fetchText(HttpClient client, String url) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url)).timeout(Duration.ofSeconds(5)).build();
    return client
        .sendAsync(request, BodyHandlers.ofString())
        .thenApply(response -> Optional.of(response.body()))
        .exceptionally(_ -> Optional.empty())
        .join();
  }

  static Map<String, Double> parseSamples(String text) {
    Map<String, Double> samples = new LinkedHashMap<>();
    for (String line :
        text.lines()
            .filter(line -> line.startsWith("sablewire_") || line.startsWith("jvm_gc_"))
            .toList()) {
      int separatorIndex = line.lastIndexOf(' ');
      samples.put(
          line.substring(0, separatorIndex), parseNumber(line.substring(separatorIndex + 1)));
    }
    return samples;
  }

  static double parseNumber(String text) {
    return Double.parseDouble(text.replace("Inf", "Infinity"));
  }

  /** Returns the increase since {@code start}, or this snapshot if the node has restarted. */
  public NodeSnapshot subtractStart(NodeSnapshot start) {
    if (usage.pid() != start.usage.pid()) {
      ProcessUsage runUsage =
          new ProcessUsage(usage.pid(), usage.cpuSeconds(), usage.peakRssBytes(), 0);
      return new NodeSnapshot(node, timeNanos - start.timeNanos, samples, runUsage);
    }
    Map<String, Double> increases = new LinkedHashMap<>();
    samples.forEach(
        (key, value) -> increases.put(key, value - start.samples.getOrDefault(key, 0.0)));
    return new NodeSnapshot(
        node, timeNanos - start.timeNanos, increases, usage.subtractStart(start.usage));
  }

  /** Returns {@code increase} per second, in a result of {@link #subtractStart}. */
  double computeRate(double increase) {
    return increase / (timeNanos / 1e9);
  }
}
