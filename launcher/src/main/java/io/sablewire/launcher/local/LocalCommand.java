package io.sablewire.launcher.local;

import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import io.sablewire.launcher.local.ClusterStatus.NodeStatus;
import io.sablewire.launcher.node.JsonFiles;
import io.sablewire.launcher.node.Role;
import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code sablewire local}. */
@Command(name = "local", description = "Runs a cluster on this machine, one process per node.")
public final class LocalCommand {
  private static final int MAX_PRINTED_ADDRESSES = 3;

  @Spec CommandSpec spec;

  @Command(name = "up", description = "Creates or reopens a cluster; returns when it is ready.")
  void startCluster(@Mixin DirectoryOption directory, @Mixin ClusterSize size) throws Exception {
    ClusterFile file = directory.openCluster().startAll(size);
    getOutput()
        .printf(
            "%d nodes are ready.%nAPI: %s%nOperations page: %s/operations%nDNS: %s%nRFC 2136: %s%nAddresses and the operator token: %s%n",
            file.nodes().size(),
            String.join(" ", file.apiUrls()),
            file.apiUrls().getFirst(),
            joinAddresses(file.findNodes(Role.EDGE), NodeEntry::dnsAddress),
            joinAddresses(file.findNodes(Role.API), NodeEntry::dnsUpdateAddress),
            directory.getDirectory().resolve(ClusterFile.FILE_NAME));
  }

  @Command(name = "down", description = "Stops every node and keeps the data.")
  void stopCluster(@Mixin DirectoryOption directory) throws Exception {
    directory.openCluster().stopAll();
  }

  @Command(name = "start", description = "Starts a stopped, killed or emptied node.")
  void startNode(@Mixin DirectoryOption directory, @Parameters(paramLabel = "NODE") String name)
      throws Exception {
    boolean isReady = directory.openCluster().startNode(name);
    getOutput().println(name + (isReady ? " is ready." : " is running, but not ready yet."));
  }

  @Command(name = "stop", description = "Stops one node.")
  void stopNode(@Mixin DirectoryOption directory, @Parameters(paramLabel = "NODE") String name)
      throws Exception {
    directory.openCluster().openNode(name).stop();
  }

  @Command(name = "status", description = "Shows the state of every node.")
  void printStatus(
      @Mixin DirectoryOption directory,
      @Option(names = "--json", description = "Print JSON.") boolean isJson,
      @Option(
              names = "--zone",
              paramLabel = "ID",
              description =
                  "The zone whose log leader and builder are shown. Default: partition 0.")
          long zoneId)
      throws Exception {
    ClusterStatus status = ClusterStatus.probe(directory.openCluster(), zoneId);
    if (isJson) {
      getOutput().println(JsonFiles.formatJson(status));
      return;
    }
    String format = "%-15s %-9s %-8s %-21s %s%n";
    getOutput().printf(format, "NODE", "STATE", "PID", "ADDRESS", "");
    for (NodeStatus nodeStatus : status.nodes()) {
      NodeEntry node = nodeStatus.node();
      getOutput()
          .printf(
              format,
              node.name(),
              nodeStatus.ready() ? "ready" : nodeStatus.running() ? "not ready" : "stopped",
              nodeStatus.running() ? node.pid() : "-",
              Objects.toString(node.dnsAddress(), Objects.toString(node.address(), "-")),
              status.databasePrimaries().contains(node.name()) ? "primary" : "");
    }
    getOutput().printf("log leader: %s, builder: %s%n", status.logLeader(), status.builder());
  }

  private static String joinAddresses(
      List<NodeEntry> nodes, Function<NodeEntry, @Nullable String> address) {
    return nodes.stream()
        .limit(MAX_PRINTED_ADDRESSES)
        .map(address)
        .collect(Collectors.joining(" "));
  }

  private PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }
}
