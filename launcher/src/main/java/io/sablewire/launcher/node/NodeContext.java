package io.sablewire.launcher.node;

import com.sun.management.OperatingSystemMXBean;
import io.sablewire.runtime.LocalSite;
import io.sablewire.runtime.Timeouts;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One node on this machine: its files, and its share of the machine's resources. */
public record NodeContext(ClusterLayout layout, NodeSpec node, Path clusterDirectory) {
  public static final String AUTHORITY_FILE = "ca.pem";

  /** The node's private key followed by its certificate. */
  public static final String IDENTITY_FILE = "identity.pem";

  /** etcd has its own authority, because it admits every client with a valid certificate. */
  public static final String COORDINATOR_PREFIX = "coordinator-";

  public Path getDirectory() {
    return clusterDirectory.resolve("nodes").resolve(node.name());
  }

  public Path resolveFile(String name) {
    return getDirectory().resolve(name);
  }

  public Path getDataDirectory() {
    return resolveFile("data");
  }

  public Path getLogFile() {
    return clusterDirectory.resolve("logs").resolve(node.name() + ".log");
  }

  String readSecret(Secret secret) {
    return secret.readValue(getDirectory());
  }

  Map<String, String> findSettings() {
    return layout.overrides().findSettings(node);
  }

  Path writeProperties(String name, Iterable<? extends Map.Entry<String, ?>> entries)
      throws IOException {
    return PrivateFiles.writeProperties(resolveFile(name), entries);
  }

  long countHostNodes() {
    return layout.nodes().stream()
        .filter(other -> other.host().equals(node.host()) || TestNetwork.isActive())
        .count();
  }

  /** Returns this node's equal share of the machine's memory. */
  long computeMemoryShareMegabytes() {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return (system.getTotalMemorySize() >> 20) / countHostNodes();
  }

  /** Returns whether the node must use as little memory and as few threads as possible. */
  boolean isCompact() {
    return layout.small() || (node.relay() && countHostNodes() > 32);
  }

  /** Returns whether the machine has fewer than one core for two nodes. */
  boolean isOversubscribed() {
    return Runtime.getRuntime().availableProcessors() * 2L < Math.min(countHostNodes(), 16);
  }

  /** Returns the factor for failure timeouts: processes that share a core stall for longer. */
  public int computeTimeoutFactor() {
    return isOversubscribed() ? 3 : 1;
  }

  /**
   * On shared cores, a probe's timeout must also cover the class loading of the probing process.
   */
  Duration computeProbeTimeout() {
    return Duration.ofSeconds(isOversubscribed() ? 15 : 6);
  }

  List<String> createJavaCommand(String mainClass, long maxHeapMegabytes) throws IOException {
    // Native libraries are extracted there, and a killed process leaves them behind.
    Path temporaryDirectory = resolveFile("tmp");
    PrivateFiles.deleteRecursively(temporaryDirectory);
    Files.createDirectories(temporaryDirectory);
    List<String> overrides = layout.overrides().findJavaOptions(node);
    boolean isCompact = isCompact();
    boolean hasSpareCores =
        !isCompact
            && Runtime.getRuntime().availableProcessors() >= Math.min(4, 2 * countHostNodes());
    long heapLimit = isCompact ? 512 : Math.max(512, computeMemoryShareMegabytes() / 2);
    long maxHeap = Math.min(maxHeapMegabytes, heapLimit);
    List<String> options = new ArrayList<>();
    options.add("-Djava.io.tmpdir=" + temporaryDirectory);
    options.add("-Xmx" + maxHeap + "m");
    // Shenandoah requests huge pages only for the initial heap. Untouched pages use no memory.
    options.add("-Xms" + (isCompact ? 32 : hasSpareCores ? maxHeap : maxHeap / 2) + "m");
    options.add("-XX:+PerfDisableSharedMem");
    options.add("-D" + Timeouts.FACTOR_PROPERTY + "=" + computeTimeoutFactor());
    if (node.site() != null && node.role().isApplication() && !node.relay()) {
      String servers = String.join(",", layout.listSiteServers(node.site()));
      options.add("-D" + LocalSite.SERVERS_PROPERTY + "=" + servers);
    }
    if (overrides.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      options.addAll(CollectorOptions.selectOptions(node.role(), hasSpareCores, maxHeap));
    }
    if (isCompact) {
      options.add("-XX:ActiveProcessorCount=2");
    }
    if (isCompact || isOversubscribed()) {
      options.add("-XX:TieredStopAtLevel=1");
    }
    options.addAll(overrides);
    return Installation.createJavaCommand(options, mainClass);
  }

  static boolean isListening(NodeSpec target, String portName) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(target.host(), target.findPort(portName)), 1000);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  boolean isHttpOk(HttpClient client, String url) throws InterruptedException {
    try {
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(url)).timeout(computeProbeTimeout()).build();
      return client.send(request, BodyHandlers.discarding()).statusCode() == 200;
    } catch (IOException e) {
      return false;
    }
  }
}
