package io.sablewire.benchmarks;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.sablewire.benchmarks.load.SiteProbe;
import io.sablewire.benchmarks.system.ProcessUsage;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import io.sablewire.launcher.local.ClusterFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code sablewire bench probe}. */
@Command(
    name = "probe",
    description =
        "Runs on each host of a deployment until it is killed: polls the host's edge nodes for"
            + " 'bench --probe-port', and reports the CPU time and memory of the host's nodes.",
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
    server.start();
    try (SiteProbe probe = new SiteProbe(address, edgeNodes)) {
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
    try (exchange) {
      ProcessUsage usage =
          describeNodes().stream()
              .filter(node -> exchange.getRequestURI().getPath().equals("/" + node.name()))
              .map(ProcessUsage::measureNode)
              .findFirst()
              .orElse(ProcessUsage.UNKNOWN);
      byte[] body = JSON.writeValueAsBytes(usage);
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
