package io.sablewire.systemtests.harness;

import io.sablewire.launcher.node.NodeSpec;
import io.sablewire.launcher.node.TestNetwork;
import java.util.List;
import java.util.stream.Stream;

/** Drops packets between the nodes of a cluster. The test must use {@link InTestNetwork}. */
public record TestPartitions(TestCluster cluster) {
  /** Cuts {@code node} off from all other nodes, but not from the test's clients. */
  public void isolateNode(String node) throws Exception {
    cutLinks(
        node,
        cluster.getContext(node).layout().nodes().stream()
            .map(NodeSpec::name)
            .filter(other -> !other.equals(node))
            .toList());
  }

  /** Drops the packets between {@code node} and {@code peers} in both directions. */
  public void cutLinks(String node, List<String> peers) throws Exception {
    dropPackets(List.of(node), peers);
    dropPackets(peers, List.of(node));
  }

  public void dropPackets(List<String> senders, List<String> receivers) throws Exception {
    Stream<String> pairs =
        senders.stream()
            .flatMap(sender -> receivers.stream().flatMap(receiver -> Stream.of(sender, receiver)))
            .map(name -> cluster.getContext(name).node().host());
    runScript(Stream.concat(Stream.of("cut"), pairs).toArray(String[]::new));
  }

  public void healLinks() throws Exception {
    runScript("heal");
  }

  private static void runScript(String... arguments) throws Exception {
    CommandResult.runProgram(TestNetwork.createCommand(arguments), "").requireOutput();
  }
}
