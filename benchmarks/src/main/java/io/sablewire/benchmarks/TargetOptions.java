package io.sablewire.benchmarks;

import com.google.common.base.Ascii;
import io.sablewire.benchmarks.data.Dataset;
import io.sablewire.benchmarks.peer.PeerTarget;
import io.sablewire.benchmarks.system.SablewireTarget;
import io.sablewire.benchmarks.system.Target;
import io.sablewire.cli.demo.ClusterController;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose the system under test. */
final class TargetOptions {
  enum TargetName {
    SABLEWIRE,
    RFC2136,
    BIND,
    KNOT
  }

  @Option(
      names = "--target",
      description =
          "sablewire (default); rfc2136 for Sablewire through DNS updates; bind or knot with one primary and three secondaries.")
  private TargetName targetName = TargetName.SABLEWIRE;

  @Option(
      names = "--cluster",
      paramLabel = "PATH",
      description =
          "Uses the running cluster of this cluster.json or of its directory, instead of starting one.")
  private @Nullable Path clusterPath;

  @Option(
      names = "--dir",
      paramLabel = "DIRECTORY",
      description = "Keeps the started cluster's data here. Default: a temporary directory.")
  private @Nullable Path directory;

  @Option(
      names = "--base-port",
      description = "First of the started cluster's 1,000 ports. Default: ${DEFAULT-VALUE}.")
  private int basePort = 26000;

  @Option(names = "--small", description = "Starts one node of each role.")
  private boolean isSmall;

  @Option(
      names = "--up",
      paramLabel = "ARGUMENT",
      description = "Passes an argument to 'local up', as in --up=--edges=5. Repeatable.")
  private List<String> upArguments = new ArrayList<>();

  @Option(
      names = "--connections",
      description =
          "Requests in flight to one API node; more wait in the generator. Default: ${DEFAULT-VALUE}.")
  private int connectionsPerNode = 1024;

  String getTargetName() {
    return Ascii.toLowerCase(targetName.name());
  }

  Target openTarget(Dataset dataset) throws IOException {
    if ((targetName == TargetName.BIND || targetName == TargetName.KNOT)
        && (clusterPath != null || isSmall || !upArguments.isEmpty())) {
      throw new UsageException(
          "--cluster, --small and --up do not apply to --target %s", getTargetName());
    }
    Path peerDirectory =
        directory != null ? directory : Path.of(System.getProperty("java.io.tmpdir"));
    return switch (targetName) {
      case SABLEWIRE, RFC2136 ->
          new SablewireTarget(
              openCluster(), dataset, targetName == TargetName.RFC2136, connectionsPerNode);
      case BIND -> PeerTarget.createBind(dataset, peerDirectory, basePort);
      case KNOT -> PeerTarget.createKnot(dataset, peerDirectory, basePort);
    };
  }

  private ClusterController openCluster() throws IOException {
    if (clusterPath != null) {
      if (directory != null || isSmall || !upArguments.isEmpty()) {
        throw new UsageException("--cluster cannot be combined with --dir, --small or --up");
      }
      return ClusterController.attachCluster(
          clusterPath.endsWith(ClusterFile.FILE_NAME)
              ? clusterPath.resolveSibling(".")
              : clusterPath);
    }
    List<String> arguments = new ArrayList<>(upArguments);
    arguments.add("--base-port=" + basePort);
    if (isSmall) {
      arguments.add("--small");
    }
    return ClusterController.startCluster(directory, arguments);
  }
}
