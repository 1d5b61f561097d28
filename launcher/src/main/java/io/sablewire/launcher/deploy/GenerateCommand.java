package io.sablewire.launcher.deploy;

import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.local.ClusterFiles;
import io.sablewire.launcher.node.ClusterLayout;
import io.sablewire.launcher.node.JsonFiles;
import io.sablewire.launcher.node.NodeContext;
import io.sablewire.launcher.node.NodeSpec;
import io.sablewire.launcher.node.OverrideOptions;
import io.sablewire.launcher.node.Role;
import io.sablewire.launcher.node.Secret;
import io.sablewire.launcher.node.TlsCredentials;
import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sablewire deploy generate}. */
@Command(
    name = "generate",
    description = "Writes credentials and one directory per host. Rerun it to add nodes.")
final class GenerateCommand implements Callable<Integer> {
  @Option(
      names = "--hosts",
      required = true,
      paramLabel = "FILE",
      description = "Lines of ROLE HOST [count=N] [shard=N] [PORT_NAME=PORT].")
  Path hostsFile;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "Output directory.")
  Path output;

  @Option(names = "--base-port", paramLabel = "P", description = "First port on each host.")
  int basePort = 8000;

  @Option(names = "--small", description = "Give nodes the least memory that works.")
  boolean isSmall;

  @Option(
      names = "--allow-insecure",
      description = "No TLS, and no authentication for Kafka and etcd. For trusted networks only.")
  boolean allowInsecure;

  @Mixin OverrideOptions overrides;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    Path directory = output.toAbsolutePath().normalize();
    Path secrets = directory.resolve(ClusterFiles.SECRETS_DIRECTORY);
    ClusterLayout layout = createLayout(directory);
    Secret.generateMissing(secrets);
    JsonFiles.write(directory.resolve(ClusterLayout.FILE_NAME), layout);
    for (String host : layout.nodes().stream().map(NodeSpec::host).distinct().toList()) {
      JsonFiles.write(resolveHostDirectory(host).resolve(ClusterLayout.FILE_NAME), layout);
    }
    for (NodeSpec node : layout.nodes()) {
      // The directory assigns the node to its host, and some ways of copying drop empty ones.
      JsonFiles.write(resolveNodeDirectory(layout, node).resolve("node.json"), node);
      Secret.copyForNode(node, secrets, resolveNodeDirectory(layout, node));
    }
    if (layout.tls()) {
      TlsCredentials credentials = new TlsCredentials(secrets);
      for (NodeSpec node : layout.nodes()) {
        credentials.issueCertificates(node, resolveNodeDirectory(layout, node));
      }
    }
    JsonFiles.write(
        directory.resolve(ClusterFile.FILE_NAME), ClusterFiles.describeCluster(layout, directory));
    System.out.printf(
        "Wrote %d nodes. Copy %s to each host and run there:%n"
            + "  sablewire deploy start --dir DIR --bootstrap   (--bootstrap only for a new cluster or shard)%n",
        layout.nodes().size(), resolveHostDirectory("HOST"));
    return 0;
  }

  private ClusterLayout createLayout(Path directory) throws IOException {
    if (!Files.isReadable(hostsFile)) {
      throw new UsageException("Cannot read --hosts=%s", hostsFile);
    }
    ClusterLayout layout =
        HostList.parseLayout(
            ClusterLayout.createEmpty(basePort, isSmall, !allowInsecure)
                .addOverrides(overrides.toSettings()),
            Files.readAllLines(hostsFile));
    if (!Files.exists(directory.resolve(ClusterLayout.FILE_NAME))) {
      return layout;
    }
    ClusterLayout existing = ClusterLayout.read(directory);
    for (Role role : List.of(Role.DATABASE, Role.LOG, Role.COORDINATOR)) {
      // Nodes of other roles have shard=0, so this leaves out only the nodes of added shards.
      List<NodeSpec> nodes =
          layout.findNodes(role).stream()
              .filter(node -> node.shard() < existing.countShards())
              .toList();
      if (!nodes.equals(existing.findNodes(role))) {
        throw new UsageException(
            "The %s nodes or their ports differ from those in %s. Only api, builder, edge and relay"
                + " lines and new shards can be added, at the end of the host list",
            role, directory);
      }
    }
    return new ClusterLayout(
        existing.clusterId(), basePort, isSmall, layout.tls(), layout.overrides(), layout.nodes());
  }

  private Path resolveHostDirectory(String host) {
    return output.resolve("hosts").resolve(host);
  }

  private Path resolveNodeDirectory(ClusterLayout layout, NodeSpec node) {
    return new NodeContext(layout, node, resolveHostDirectory(node.host())).getDirectory();
  }
}
