package io.sablewire.benchmarks;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Suppliers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.sablewire.benchmarks.load.SiteProbe;
import io.sablewire.benchmarks.monitor.ClusterMonitor;
import io.sablewire.benchmarks.system.HostCounters;
import io.sablewire.benchmarks.system.ProcessUsage;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import io.sablewire.launcher.local.ClusterFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code sablewire bench probe}. */
@Command(
    name = "probe",
    description =
        "Runs on each host of a deployment until it is killed: polls the host's edge nodes for"
            + " 'bench --probe-port', echoes, runs the query load, and reports the counters of /proc.",
    mixinStandardHelpOptions = true)
final class ProbeCommand implements Callable<Integer> {
  private static final ObjectMapper JSON = new ObjectMapper();

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "This host's directory of the deployment.")
  private Path directory;

  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      description = "UDP and TCP address, without authentication. HOST is the nodes' host.")
  private String listenAddress;

  @Override
  public Integer call() throws IOException {
    InetSocketAddress address = DnsProbe.parseAddress(listenAddress);
    List<InetSocketAddress> edgeNodes =
        describeNodes().stream()
            .map(NodeEntry::dnsAddress)
            .filter(Objects::nonNull)
            .map(DnsProbe::parseAddress)
            .toList();
    HttpServer server = HttpServer.create(address, 0, "/", this::sendUsage);
    try (SiteProbe probe = new SiteProbe(address, edgeNodes)) {
      // A restarted node has another pid.
      Supplier<List<NodeEntry>> nodes =
          Suppliers.memoizeWithExpiration(this::describeNodes, Duration.ofSeconds(5));
      server.createContext(
          ClusterMonitor.COUNTERS_PATH,
          exchange -> {
            Map<String, Double> counters = HostCounters.readCounters(nodes.get());
            counters.putAll(probe.getCounters());
            sendJson(exchange, counters);
          });
      server.start();
      probe.serveRequests();
    } finally {
      server.stop(0);
    }
    return 0;
  }

  private List<NodeEntry> describeNodes() {
    return ClusterFiles.describeHostNodes(directory.toAbsolutePath().normalize());
  }

  /** Answers {@code GET /NODE_NAME}. */
  private void sendUsage(HttpExchange exchange) throws IOException {
    sendJson(
        exchange,
        describeNodes().stream()
            .filter(node -> exchange.getRequestURI().getPath().equals("/" + node.name()))
            .map(ProcessUsage::measureNode)
            .findFirst()
            .orElse(ProcessUsage.UNKNOWN));
  }

  private static void sendJson(HttpExchange exchange, Object value) throws IOException {
    try (exchange) {
      byte[] body = JSON.writeValueAsBytes(value);
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
