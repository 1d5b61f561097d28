package io.sablewire.launcher.deploy;

import io.sablewire.launcher.node.NodeGroup;
import io.sablewire.launcher.node.NodeProcess;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sablewire deploy}. */
@Command(
    name = "deploy",
    description = "Generates and runs a cluster on several machines.",
    subcommands = GenerateCommand.class)
public final class DeployCommand {
  @Command(name = "start", description = "Starts this host's nodes in the background.")
  void startNodes(
      @Mixin HostNodes nodes,
      @Option(
              names = "--bootstrap",
              description =
                  "Create empty storage. Only for the first start of the cluster or of an added shard: without"
                      + " it, a node that has no data copies it from its peers.")
          boolean isBootstrap,
      @Option(names = "--wait", description = "Return when the nodes are ready.") boolean waits)
      throws Exception {
    NodeGroup group = nodes.openNodes();
    group.startAll(isBootstrap);
    if (waits) {
      group.waitUntilAllReady();
    }
  }

  @Command(name = "stop", description = "Stops this host's nodes.")
  void stopNodes(@Mixin HostNodes nodes) throws Exception {
    nodes.openNodes().stopAll();
  }

  @Command(
      name = "status",
      description = "Shows this host's nodes. Exits with 1 unless all are ready.")
  int printStatus(@Mixin HostNodes nodes) throws InterruptedException {
    int exitCode = 0;
    for (NodeProcess process : nodes.openNodes().processes()) {
      boolean isReady = process.isServing();
      exitCode = isReady ? exitCode : 1;
      System.out.printf(
          "%-15s %-9s %s%n",
          process.getName(),
          isReady ? "ready" : "not ready",
          process
              .findLastPid()
              .filter(_ -> process.isRunning())
              .map(pid -> "pid=" + pid)
              .orElse(""));
    }
    return exitCode;
  }

  @Command(
      name = "prepare",
      description = "Writes DIR/run/NODE.sh, which runs the node under a service manager.")
  void prepareNodes(@Mixin HostNodes nodes) throws Exception {
    nodes.openNodes().applyInParallel(process -> process.prepareScript(false));
  }
}
