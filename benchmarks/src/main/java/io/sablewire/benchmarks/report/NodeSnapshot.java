package io.sablewire.benchmarks.report;

import com.google.common.collect.ImmutableMap;
import io.sablewire.benchmarks.system.NodeProcesses;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One node's counters at one time. What cannot be read, as on a stopped or remote node, is zero.
 *
 * @param samples the Prometheus samples, keyed by name and labels
 * @param cpuSeconds the CPU time of the node's processes
 */
public record NodeSnapshot(
    NodeEntry node, Map<String, Double> samples, double cpuSeconds, long peakRssBytes) {
  private static final Pattern PEAK_RSS = Pattern.compile("VmHWM:\\s+(\\d+) kB");

  /** Returns the snapshots by node name. */
  public static Map<String, NodeSnapshot> captureCluster(ClusterFile cluster) {
    try (HttpClient client =
        cluster.createHttpClientBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return cluster.nodes().parallelStream()
          .map(node -> captureNode(client, node))
          .collect(
              ImmutableMap.toImmutableMap(
                  snapshot -> snapshot.node().name(), snapshot -> snapshot));
    }
  }

  private static NodeSnapshot captureNode(HttpClient client, NodeEntry node) {
    List<ProcessHandle> processes = NodeProcesses.listProcesses(node);
    double cpuSeconds = processes.stream().mapToDouble(NodeProcesses::getCpuSeconds).sum();
    return new NodeSnapshot(
        node,
        fetchSamples(client, node),
        cpuSeconds,
        processes.stream().mapToLong(NodeSnapshot::readPeakRss).max().orElse(0));
  }

  private static Map<String, Double> fetchSamples(HttpClient client, NodeEntry node) {
    if (node.adminUrl() == null) {
      return Map.of();
    }
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(node.adminUrl() + "/metrics"))
            .timeout(Duration.ofSeconds(5))
            .build();
    return client
        .sendAsync(request, BodyHandlers.ofString())
        .thenApply(response -> parseSamples(response.body()))
        .exceptionally(_ -> Map.of())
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

  private static long readPeakRss(ProcessHandle process) {
    try {
      Matcher matcher =
          PEAK_RSS.matcher(Files.readString(Path.of("/proc/" + process.pid() + "/status")));
      return matcher.find() ? 1024 * Long.parseLong(matcher.group(1)) : 0;
    } catch (IOException _) {
      return 0; // The process has ended.
    }
  }

  /** Returns the increase since {@code start}, or this snapshot if the node has restarted. */
  public NodeSnapshot subtractStart(NodeSnapshot start) {
    if (!Objects.equals(node.pid(), start.node.pid())) {
      return this;
    }
    Map<String, Double> increases = new LinkedHashMap<>();
    samples.forEach(
        (key, value) -> increases.put(key, value - start.samples.getOrDefault(key, 0.0)));
    return new NodeSnapshot(node, increases, cpuSeconds - start.cpuSeconds, peakRssBytes);
  }
}
