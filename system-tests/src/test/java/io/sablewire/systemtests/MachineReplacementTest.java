package io.sablewire.systemtests;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.launcher.node.ClusterLayout;
import io.sablewire.launcher.node.NodeGroup;
import io.sablewire.launcher.node.PrivateFiles;
import io.sablewire.launcher.node.Role;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.EditLoad;
import io.sablewire.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A generated deployment with TLS, in which loopback addresses stand in for the machines. */
class MachineReplacementTest {
  private static final String CLIENT_HOST = "127.0.0.1";

  private final TestCluster workspace = TestCluster.create();
  private final Map<String, NodeGroup> nodesByHost = new HashMap<>();

  @BeforeEach
  void startNodes() throws Exception {
    List<String> servers = List.of("127.0.0.2", "127.0.0.3", "127.0.0.4");
    generateDeployment(servers);
    for (String host : servers) {
      openNodes(host).startAll(true);
    }
    for (String host : servers) {
      openNodes(host).waitUntilAllReady();
    }
    restartHost(CLIENT_HOST);
  }

  @AfterEach
  void killNodes() throws Exception {
    for (NodeGroup nodes : nodesByHost.values()) {
      nodes.killAll();
    }
    workspace.close();
  }

  @Test
  void replacesDatabaseBrokerAndCoordinatorAtANewAddress() throws Exception {
    try (EditLoad load = new EditLoad(workspace.readFile())) {
      NodeGroup replaced = nodesByHost.get("127.0.0.2");
      replaced.killAll();
      load.waitForMoreSavedEdits();
      generateDeployment(List.of("127.0.0.5", "127.0.0.3", "127.0.0.4"), "--replace=127.0.0.2");
      restartHost(CLIENT_HOST);
      restartHost("127.0.0.5");
      load.waitForMoreSavedEdits();

      assertFenced(replaced);
      emptyDataDirectories(replaced);
      assertFenced(replaced);

      // The database, Kafka and etcd now all depend on the new machine.
      openNodes("127.0.0.3").killAll();
      load.waitForMoreSavedEdits();
      restartHost("127.0.0.3");
      openNodes("127.0.0.4").killAll();
      load.waitForMoreSavedEdits();

      // The first machine is repaired, and replaces its successor.
      restartHost("127.0.0.4");
      openNodes("127.0.0.5").killAll();
      generateDeployment(List.of("127.0.0.2", "127.0.0.3", "127.0.0.4"), "--replace=127.0.0.5");
      emptyDataDirectories(replaced);
      restartHost(CLIENT_HOST);
      restartHost("127.0.0.2");
      openNodes("127.0.0.3").killAll();
      load.waitForMoreSavedEdits();
      load.assertSavedEditsVisible();
    }
    workspace.assertVerified();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesAMachineThatStaysAwayAfterAllWereKilled(boolean areDisksConfirmed) throws Exception {
    try (EditLoad load = new EditLoad(workspace.readFile())) {
      NodeGroup all =
          new NodeGroup(
              nodesByHost.values().stream().flatMap(nodes -> nodes.processes().stream()).toList());
      all.applyInParallel(process -> process.sendSignal("STOP"));
      all.killAll();
      for (String host : List.of(CLIENT_HOST, "127.0.0.2", "127.0.0.3")) {
        openNodes(host).startAll(false);
      }
      NodeGroup survivors =
          new NodeGroup(
              Stream.of("127.0.0.2", "127.0.0.3")
                  .flatMap(host -> openNodes(host).processes().stream())
                  .toList());
      survivors.selectRoles(Role.COORDINATOR::equals).waitUntilAllReady();
      if (areDisksConfirmed) {
        NodeGroup brokers = survivors.selectRoles(Role.LOG::equals);
        brokers.applyInParallel(
            broker -> Files.createFile(broker.context().resolveFile("disk-is-current")));
        brokers.waitUntilAllReady();
      }

      generateDeployment(List.of("127.0.0.2", "127.0.0.3", "127.0.0.5"), "--replace=127.0.0.4");
      restartHost("127.0.0.5");
      restartHost(CLIENT_HOST);
      load.waitForMoreSavedEdits();
      load.assertSavedEditsVisible();
    }
    workspace.assertVerified();
  }

  @Test
  void fencesAnEmptiedMachineThatItsPredecessorHasReplaced() throws Exception {
    NodeGroup first = openNodes("127.0.0.2");
    first.killAll();
    generateDeployment(List.of("127.0.0.5", "127.0.0.3", "127.0.0.4"), "--replace=127.0.0.2");
    restartHost(CLIENT_HOST);
    restartHost("127.0.0.5");
    NodeGroup second = openNodes("127.0.0.5");
    second.killAll();
    generateDeployment(List.of("127.0.0.2", "127.0.0.3", "127.0.0.4"), "--replace=127.0.0.5");
    emptyDataDirectories(first);
    restartHost(CLIENT_HOST);
    restartHost("127.0.0.2");
    emptyDataDirectories(second);

    assertFenced(second);
  }

  private static void assertFenced(NodeGroup replaced) throws Exception {
    for (Role role : List.of(Role.COORDINATOR, Role.DATABASE, Role.LOG)) {
      NodeGroup nodes = replaced.selectRoles(role::equals);
      nodes.applyInParallel(node -> Files.deleteIfExists(node.context().getLogFile()));
      assertThatThrownBy(
              () -> {
                nodes.startAll(false);
                nodes.waitUntilAllReady();
              })
          .hasMessageContaining("was replaced by");
    }
  }

  private static void emptyDataDirectories(NodeGroup nodes) throws Exception {
    nodes.applyInParallel(
        node -> PrivateFiles.deleteRecursively(node.context().getDataDirectory()));
  }

  private void generateDeployment(List<String> servers, String... flags) throws Exception {
    List<String> lines = new ArrayList<>();
    for (String host : servers) {
      List.of("database ", "coordinator ", "log ").forEach(role -> lines.add(role + host));
    }
    List.of("api ", "builder ", "edge ").forEach(role -> lines.add(role + CLIENT_HOST));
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
  }

  private void restartHost(String host) throws Exception {
    NodeGroup nodes = openNodes(host);
    nodes.stopAll();
    nodes.startAll(false);
    nodes.waitUntilAllReady();
  }

  private NodeGroup openNodes(String host) {
    Path directory = workspace.getDirectory().resolve("hosts").resolve(host);
    ClusterLayout layout = ClusterLayout.read(directory);
    NodeGroup nodes =
        NodeGroup.create(
            layout,
            layout.nodes().stream().filter(node -> node.host().equals(host)).toList(),
            directory);
    nodesByHost.put(host, nodes);
    return nodes;
  }
}
