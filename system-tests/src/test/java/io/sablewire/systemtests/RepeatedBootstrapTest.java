package io.sablewire.systemtests;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.core.KnownBug;
import io.sablewire.launcher.node.ClusterLayout;
import io.sablewire.launcher.node.NodeContext;
import io.sablewire.launcher.node.NodeGroup;
import io.sablewire.launcher.node.PrivateFiles;
import io.sablewire.launcher.node.Role;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer.OrderAnnotation;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestInstance.Lifecycle;
import org.junit.jupiter.api.TestMethodOrder;

/**
 * A machine is replaced and then replaces its successor, and all servers are bootstrapped again.
 * The successor then boots. Only database and etcd nodes run.
 */
@TestInstance(Lifecycle.PER_CLASS)
@TestMethodOrder(OrderAnnotation.class)
class RepeatedBootstrapTest {
  private static final String FIRST_HOST = "127.0.0.2";
  private static final String SUCCESSOR_HOST = "127.0.0.5";
  private static final List<String> PEER_HOSTS = List.of("127.0.0.3", "127.0.0.4");

  private final TestCluster workspace = TestCluster.create();
  private final Map<String, NodeGroup> nodesByHost = new HashMap<>();

  @BeforeAll
  void bootstrapTwice() throws Exception {
    bootstrapServers(generateDeployment(FIRST_HOST));
    nodesByHost.get(FIRST_HOST).killAll();
    generateDeployment(SUCCESSOR_HOST, "--replace=" + FIRST_HOST);
    NodeGroup successor = openNodes(SUCCESSOR_HOST);
    successor.startAll(false);
    successor.waitUntilAllReady();
    killNodes();
    bootstrapServers(generateDeployment(FIRST_HOST, "--replace=" + SUCCESSOR_HOST));
  }

  @AfterAll
  void removeDeployment() throws Exception {
    killNodes();
    workspace.close();
  }

  @Test
  @Order(1)
  void fencesTheDatabaseNodeBeforeItRepairsTheNewRecord() throws Exception {
    assertFenced(Role.DATABASE);
  }

  @Test
  @Order(2)
  void fencesTheEmptiedDatabaseNode() throws Exception {
    emptyDisks(nodesByHost.get(SUCCESSOR_HOST));

    assertFenced(Role.DATABASE);
  }

  @KnownBug("bootstrap-forgets-generations")
  @Test
  @Order(3)
  void fencesTheEmptiedCoordinator() throws Exception {
    emptyDisks(nodesByHost.get(SUCCESSOR_HOST));

    assertFenced(Role.COORDINATOR);
  }

  private void assertFenced(Role role) throws Exception {
    NodeGroup nodes = nodesByHost.get(SUCCESSOR_HOST).selectRoles(role::equals);
    nodes.applyInParallel(node -> Files.deleteIfExists(node.context().getLogFile()));
    assertThatThrownBy(
            () -> {
              nodes.startAll(false);
              nodes.waitUntilAllReady();
            })
        .hasMessageContaining("was replaced by")
        .hasMessageNotContaining("etcd has lost updates");
  }

  private void killNodes() throws Exception {
    for (NodeGroup nodes : nodesByHost.values()) {
      nodes.killAll();
    }
  }

  private void bootstrapServers(List<String> hosts) throws Exception {
    for (String host : hosts) {
      NodeGroup nodes = openNodes(host);
      emptyDisks(nodes);
      nodes.startAll(true);
    }
    for (String host : hosts) {
      nodesByHost.get(host).waitUntilAllReady();
    }
  }

  private static void emptyDisks(NodeGroup nodes) throws Exception {
    nodes.killAll();
    nodes.applyInParallel(
        node -> {
          NodeContext context = node.context();
          PrivateFiles.deleteRecursively(context.getDataDirectory());
          Files.deleteIfExists(context.resolveFile("failover-record.json"));
        });
  }

  /** Returns the servers' hosts. */
  private List<String> generateDeployment(String firstHost, String... flags) throws Exception {
    List<String> servers = new ArrayList<>(PEER_HOSTS);
    servers.addFirst(firstHost);
    List<String> lines = new ArrayList<>();
    for (String host : servers) {
      List.of("database ", "coordinator ", "log ").forEach(role -> lines.add(role + host));
    }
    List.of("api ", "builder ", "edge ").forEach(role -> lines.add(role + "127.0.0.1"));
    Path hostsFile = Files.write(workspace.getDirectory().resolve("hosts.txt"), lines);
    List<String> arguments =
        new ArrayList<>(
            List.of("deploy", "generate", "--small", "--set=api:default-nameservers=ns.host.test"));
    arguments.add("--hosts=" + hostsFile);
    arguments.add("--output=" + workspace.getDirectory());
    arguments.add("--base-port=" + workspace.getBasePort());
    // A connection to any loopback address comes from 127.0.0.1, which is in no peer's certificate.
    arguments.add("--set=coordinator:experimental-peer-skip-client-san-verification=true");
    arguments.addAll(List.of(flags));
    CommandResult.runSablewire(arguments.toArray(String[]::new)).requireOutput();
    return servers;
  }

  private NodeGroup openNodes(String host) {
    Path directory = workspace.getDirectory().resolve("hosts").resolve(host);
    ClusterLayout layout = ClusterLayout.read(directory);
    NodeGroup nodes =
        NodeGroup.create(
                layout,
                layout.nodes().stream().filter(node -> node.host().equals(host)).toList(),
                directory)
            .selectRoles(role -> role != Role.LOG);
    nodesByHost.put(host, nodes);
    return nodes;
  }
}
