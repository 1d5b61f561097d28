package io.sablewire.cli.demo;

import com.google.common.base.Stopwatch;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ClientOptions;
import io.sablewire.cli.demo.ClusterController.CommandResult;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Starts a local cluster, runs {@link DemoSteps}, verifies the edge nodes and stops. */
@Command(
    name = "demo",
    description =
        "Shows edits, an atomic rewrite and DNSSEC reaching every edge node of a temporary cluster.")
public final class DemoCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--dir",
      paramLabel = "DIRECTORY",
      description =
          "Keeps the cluster's data and logs in this new directory. Default: a temporary one.")
  private @Nullable Path directory;

  @Option(
      names = "--base-port",
      description = "First of the cluster's 1,000 ports. Default: ${DEFAULT-VALUE}.")
  private int basePort = 27000;

  @Option(names = "--small", description = "Starts one node of each role.")
  private boolean isSmall;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (directory != null && Files.exists(directory.resolve(ClusterFile.FILE_NAME))) {
      throw new UsageException(
          "--dir %s already holds a cluster: choose a new directory", directory);
    }
    PrintWriter output = spec.commandLine().getOut();
    output.println("Starting a local cluster, one process for each node");
    Stopwatch stopwatch = Stopwatch.createStarted();
    List<String> upArguments =
        isSmall
            ? List.of("--base-port=" + basePort, "--small")
            : List.of("--base-port=" + basePort);
    try (ClusterController controller = ClusterController.startCluster(directory, upArguments)) {
      ClusterFile cluster = controller.readClusterFile();
      output.printf(
          "  ready after %s: %s%n",
          stopwatch,
          cluster.nodes().stream()
              .map(ClusterFile.NodeEntry::name)
              .collect(Collectors.joining(" ")));
      try (ApiClient client =
          ApiClient.forCluster(cluster, cluster.apiUrls(), ClientOptions.DEFAULT)) {
        new DemoSteps(cluster, client, output, DemoSteps.Workload.DEFAULT).runSteps();
      }
      output.printf("%n7. Compare every edge node with a full rebuild from the database%n");
      CommandResult result = controller.runCommand("verify");
      output.println((result.output() + result.errors()).indent(2));
      output.println("Stopping the cluster");
      return result.exitCode();
    }
  }
}
