package io.sablewire.systemtests;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.launcher.node.ClusterLayout;
import io.sablewire.launcher.node.NodeGroup;
import io.sablewire.launcher.node.NodeProcess;
import io.sablewire.launcher.node.PrivateFiles;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Two brokers have no quorum without either, so a replacement bootstraps both again. */
class BrokerPairTest {
  private final TestCluster workspace = TestCluster.create();
  private final List<NodeProcess> brokers = new ArrayList<>();

  @AfterEach
  void killBrokers() throws Exception {
    try (workspace) {
      new NodeGroup(brokers).killAll();
    }
  }

  @Test
  void fencesTheReplacedMachineAndRestartsItsSuccessor() throws Exception {
    NodeGroup first = bootstrapPair("127.0.0.2");
    first.killAll();
    PrivateFiles.deleteRecursively(first.processes().getLast().context().getDataDirectory());
    NodeGroup second = bootstrapPair("127.0.0.4", "--replace=127.0.0.2");

    assertThatThrownBy(() -> restartBroker(first.processes().getFirst()))
        .hasMessageContaining("was replaced by");
    restartBroker(second.processes().getFirst());
  }

  private static void restartBroker(NodeProcess broker) throws Exception {
    NodeGroup group = new NodeGroup(List.of(broker));
    group.killAll();
    group.startAll(false);
    group.waitUntilAllReady();
  }

  private NodeGroup bootstrapPair(String firstHost, String... flags) throws Exception {
    List<String> hosts = List.of(firstHost, "127.0.0.3");
    List<String> lines = new ArrayList<>();
    hosts.forEach(host -> lines.add("log " + host));
    List.of("database", "api", "builder", "edge").forEach(role -> lines.add(role + " 127.0.0.1"));
    List<String> arguments =
        new ArrayList<>(
            List.of("deploy", "generate", "--small", "--set=api:default-nameservers=ns.host.test"));
    arguments.addAll(List.of(flags));
    arguments.add("--base-port=" + workspace.getBasePort());
    arguments.add("--hosts=" + Files.write(workspace.getDirectory().resolve("hosts.txt"), lines));
    arguments.add("--output=" + workspace.getDirectory());
    CommandResult.runSablewire(arguments.toArray(String[]::new)).requireOutput();

    List<NodeProcess> pair = new ArrayList<>();
    for (int index = 0; index < hosts.size(); index++) {
      Path directory = workspace.getDirectory().resolve("hosts").resolve(hosts.get(index));
      ClusterLayout layout = ClusterLayout.read(directory);
      pair.addAll(
          NodeGroup.create(layout, List.of(layout.findNode("log-" + (index + 1))), directory)
              .processes());
    }
    brokers.addAll(pair);
    NodeGroup group = new NodeGroup(pair);
    group.startAll(true);
    group.waitUntilAllReady();
    return group;
  }
}
