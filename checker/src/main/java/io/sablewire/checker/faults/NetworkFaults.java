package io.sablewire.checker.faults;

import static java.util.Objects.requireNonNull;

import io.sablewire.checker.client.Cluster;
import io.sablewire.checker.client.Cluster.Node;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Drops packets between the nodes of a cluster that runs in {@code scripts/test-network.sh}. */
record NetworkFaults(Cluster cluster, RandomGenerator random, PrintWriter output) {
  private static final String CLIENT_ADDRESS = "127.1.255.254";

  /** The roles with which each role exchanges packets. */
  private static final Map<String, List<String>> PEER_ROLES =
      Map.of(
          "api", List.of("database", "log", "edge"),
          "builder", List.of("database", "log", "edge"),
          "edge", List.of("builder", "log", "edge"),
          "log", List.of("api", "builder", "edge", "log"),
          "database", List.of("api", "builder", "database", "coordinator"),
          "coordinator", List.of("database", "coordinator"));

  void cutOffNode(FaultKind kind, Node node, Duration downtime)
      throws IOException, InterruptedException {
    List<Node> peers =
        cluster.nodes().stream().filter(other -> !other.name().equals(node.name())).toList();
    if (kind == FaultKind.PARTIAL_PARTITION) {
      peers = selectPeers(node, peers);
      output.printf("  from %s%n", peers.stream().map(Node::name).toList());
    }
    List<String> hosts = new ArrayList<>(peers.stream().map(Node::getHost).toList());
    if (kind == FaultKind.BLACKHOLE) {
      hosts.add(CLIENT_ADDRESS);
    }
    cutLinks(List.of(node), hosts, kind == FaultKind.ONE_WAY_PARTITION, downtime);
  }

  /** Clients still reach the site. */
  void cutOffSite(List<Node> siteNodes, boolean isOneWay, Duration downtime)
      throws IOException, InterruptedException {
    List<String> hosts = new ArrayList<>(cluster.nodes().stream().map(Node::getHost).toList());
    siteNodes.forEach(node -> hosts.remove(node.getHost()));
    cutLinks(siteNodes, hosts, isOneWay, downtime);
  }

  private void cutLinks(List<Node> victims, List<String> hosts, boolean isOneWay, Duration downtime)
      throws IOException, InterruptedException {
    boolean dropsOutgoing = !isOneWay || random.nextBoolean();
    boolean dropsIncoming = !isOneWay || !dropsOutgoing;
    List<String> arguments = new ArrayList<>(List.of("cut"));
    for (Node node : victims) {
      for (String host : hosts) {
        if (dropsOutgoing) {
          arguments.addAll(List.of(node.getHost(), host));
        }
        if (dropsIncoming) {
          arguments.addAll(List.of(host, node.getHost()));
        }
      }
    }
    try {
      runScript(arguments);
      Thread.sleep(downtime);
    } finally {
      runScript(List.of("heal"));
    }
  }

  private List<Node> selectPeers(Node node, List<Node> others) {
    List<String> roles = requireNonNull(PEER_ROLES.get(node.role()));
    List<Node> candidates = others.stream().filter(other -> roles.contains(other.role())).toList();
    Node peer = candidates.get(random.nextInt(candidates.size()));
    return random.nextBoolean()
        ? List.of(peer)
        : candidates.stream().filter(other -> other.role().equals(peer.role())).toList();
  }

  private static void runScript(List<String> arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(arguments);
    command.addFirst(
        Path.of(System.getProperty("sablewire.home"), "scripts", "test-network.sh").toString());
    LocalNodes.runProgram(command);
  }
}
