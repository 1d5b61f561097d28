package io.sablewire.launcher.deploy;

import io.sablewire.launcher.node.ClusterLayout;
import io.sablewire.launcher.node.JsonFiles;
import io.sablewire.launcher.node.NodeContext;
import io.sablewire.launcher.node.NodeGroup;
import io.sablewire.launcher.node.NodeSpec;
import io.sablewire.runtime.UsageException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that select nodes in a host's directory. */
final class HostNodes {

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "This host's copy of its generated directory. Data and logs are kept in it.")
  Path directory;

  @Parameters(paramLabel = "NODE", description = "Node names or roles. Default: all on this host.")
  List<String> names = new ArrayList<>();

  NodeGroup openNodes() {
    Path hostDirectory = directory.toAbsolutePath().normalize();
    ClusterLayout layout = ClusterLayout.read(hostDirectory);
    List<NodeSpec> hostNodes =
        layout.nodes().stream()
            .filter(
                node ->
                    isAssigned(node, new NodeContext(layout, node, hostDirectory).getDirectory()))
            .toList();
    if (hostNodes.isEmpty()) {
      throw new UsageException("--dir=%s has no nodes; expected a copy of hosts/HOST", directory);
    }
    for (String name : names) {
      if (hostNodes.stream().noneMatch(node -> isNamed(node, name))) {
        throw new UsageException(
            "This host has no node=%s; it has %s",
            name, hostNodes.stream().map(NodeSpec::name).toList());
      }
    }
    return NodeGroup.create(
        layout,
        hostNodes.stream()
            .filter(node -> names.isEmpty() || names.stream().anyMatch(name -> isNamed(node, name)))
            .toList(),
        hostDirectory);
  }

  /** A removed node leaves its directory, and its name may later go to another host. */
  private static boolean isAssigned(NodeSpec node, Path nodeDirectory) {
    Path file = nodeDirectory.resolve(NodeSpec.FILE_NAME);
    return Files.exists(file)
        ? JsonFiles.read(file, NodeSpec.class).host().equals(node.host())
        : Files.exists(nodeDirectory);
  }

  private static boolean isNamed(NodeSpec node, String name) {
    return node.name().equals(name) || node.role().toString().equals(name);
  }
}
