package io.sablewire.benchmarks.monitor;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.benchmarks.data.Dataset;
import io.sablewire.benchmarks.load.SiteProbe;
import io.sablewire.benchmarks.system.HostCounters;
import io.sablewire.benchmarks.system.SablewireTarget;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import io.sablewire.launcher.node.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Samples every machine and a few metrics of Sablewire's nodes throughout a run, and runs the echo
 * and the query load. All samples are kept here, so a lost machine loses none. Without probes, only
 * a cluster on this machine has samples of machines, an echo and a query load.
 */
public final class ClusterMonitor implements AutoCloseable {
  /** The path at which a probe serves its {@link HostCounters}. */
  public static final String COUNTERS_PATH = "/counters";

  public static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String METRICS_PATH =
      MonitoredNode.METRIC_NAMES.stream()
          .map(name -> "name%5B%5D=" + name)
          .collect(joining("&", "/metrics?", ""));

  private interface Sampler {
    void takeSample() throws InterruptedException;
  }

  private final Map<String, Machine> machines = new LinkedHashMap<>();
  private final List<MonitoredNode> nodes = new ArrayList<>();
  private final List<Thread> samplers = new ArrayList<>();
  private final CountDownLatch closed = new CountDownLatch(1);
  private final HttpClient client;
  private @Nullable EchoMeter echoMeter;
  private @Nullable Thread localProbeThread;

  /** {@code probePort} is that of {@code bench probe} on each host, or 0 if there is none. */
  public ClusterMonitor(SablewireTarget target, int probePort, Dataset dataset, int queryRate)
      throws IOException {
    ClusterFile cluster = target.getController().readClusterFile();
    client = cluster.createHttpClientBuilder().version(HttpClient.Version.HTTP_1_1).build();
    cluster.nodes().forEach(entry -> addNode(cluster, entry));
    for (MonitoredNode node : nodes) {
      if (node.entry().role().isApplication()) {
        startSampler(() -> scrapeMetrics(node));
      }
    }
    if (probePort != 0) {
      machines.values().forEach(machine -> startSampler(() -> fetchCounters(machine, probePort)));
      echoMeter = new EchoMeter(listMachines(), probePort, dataset, queryRate);
    } else if (machines.size() == 1 && cluster.nodes().getFirst().pid() != null) {
      int localPort = startLocalProbe(target, listMachines().getFirst());
      echoMeter = new EchoMeter(listMachines(), localPort, dataset, queryRate);
    }
  }

  public static String getHost(NodeEntry node) {
    return URI.create(Objects.requireNonNullElse(node.adminUrl(), "//" + node.address())).getHost();
  }

  private void addNode(ClusterFile cluster, NodeEntry entry) {
    String roleName = entry.role().toString();
    if (entry.role() == Role.EDGE) {
      boolean isRoot = cluster.storeAddresses().contains(entry.storeAddress());
      roleName = isRoot ? MonitoredNode.ROOT : MonitoredNode.RELAY;
    }
    Machine machine = machines.computeIfAbsent(getHost(entry), Machine::new);
    MonitoredNode node = new MonitoredNode(entry, roleName, machine, new CounterSeries());
    machine.nodes.add(node);
    nodes.add(node);
  }

  private int startLocalProbe(SablewireTarget target, Machine machine) throws IOException {
    SiteProbe probe =
        new SiteProbe(new InetSocketAddress(machine.host, 0), target.getDnsAddresses());
    localProbeThread = Thread.ofPlatform().daemon().name("probe").start(() -> runProbe(probe));
    startSampler(
        () -> {
          // A restarted node has another pid.
          Map<String, Double> counters =
              HostCounters.readCounters(target.getController().readClusterFile().nodes());
          counters.putAll(probe.getCounters());
          machine.counters.addSample(System.nanoTime(), counters);
        });
    return probe.getPort();
  }

  private void runProbe(SiteProbe probe) {
    try (probe) {
      probe.serveRequests();
    } catch (IOException e) {
      if (closed.getCount() > 0) {
        throw new UncheckedIOException("The query load failed", e);
      }
    }
  }

  /** Samples at once, at a random phase of each interval, and once more on closing. */
  private void startSampler(Sampler sampler) {
    Runnable loop =
        () -> {
          try {
            sampler.takeSample();
            long delayMillis = ThreadLocalRandom.current().nextLong(SAMPLE_INTERVAL.toMillis());
            for (boolean isLast = false; !isLast; delayMillis = SAMPLE_INTERVAL.toMillis()) {
              isLast = closed.await(delayMillis, TimeUnit.MILLISECONDS);
              sampler.takeSample();
            }
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          }
        };
    samplers.add(Thread.ofVirtual().name("sampler").start(loop));
  }

  private void scrapeMetrics(MonitoredNode node) throws InterruptedException {
    Map<String, Double> values = new HashMap<>();
    try {
      for (String line : fetchText(node.entry().adminUrl() + METRICS_PATH).lines().toList()) {
        int index = line.indexOf(' ');
        if (index > 0 && MonitoredNode.METRIC_NAMES.contains(line.substring(0, index))) {
          values.put(line.substring(0, index), Double.valueOf(line.substring(index + 1)));
        }
      }
    } catch (IOException _) {
      // The first samples have no counters, so that the first successful one is their baseline.
      if (!node.metrics().listKeys("").isEmpty()) {
        double failureCount = node.metrics().getLastValue(MonitoredNode.FAILED_SCRAPES);
        values.put(MonitoredNode.FAILED_SCRAPES, Double.isNaN(failureCount) ? 1 : failureCount + 1);
      }
    }
    node.metrics().addSample(System.nanoTime(), values);
  }

  private void fetchCounters(Machine machine, int probePort) throws InterruptedException {
    try {
      String text = fetchText("http://%s:%d%s".formatted(machine.host, probePort, COUNTERS_PATH));
      machine.counters.addSample(
          System.nanoTime(), JSON.readValue(text, new TypeReference<Map<String, Double>>() {}));
    } catch (IOException _) {
      // The gap is interpolated, and the report counts the machines that have no samples.
    }
  }

  private String fetchText(String url) throws IOException, InterruptedException {
    HttpRequest request = HttpRequest.newBuilder(URI.create(url)).timeout(REQUEST_TIMEOUT).build();
    return client.send(request, BodyHandlers.ofString()).body();
  }

  public List<Machine> listMachines() {
    return List.copyOf(machines.values());
  }

  public List<MonitoredNode> listNodes() {
    return List.copyOf(nodes);
  }

  /** Returns the nodes of {@code role} in the order of cluster.json. */
  public List<MonitoredNode> listNodes(Role role) {
    return nodes.stream().filter(node -> node.entry().role() == role).toList();
  }

  /** Takes the last samples, and ends the query load. The samples remain available. */
  @Override
  public synchronized void close() {
    closed.countDown();
    long deadlineNanos = System.nanoTime() + REQUEST_TIMEOUT.toNanos();
    for (Thread sampler : samplers) {
      Uninterruptibles.joinUninterruptibly(
          sampler, Duration.ofNanos(Math.max(1, deadlineNanos - System.nanoTime())));
    }
    client.shutdownNow();
    if (echoMeter != null) {
      echoMeter.close();
    }
    if (localProbeThread != null) {
      localProbeThread.interrupt();
    }
  }
}
