package io.sablewire.launcher.deploy;

import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.local.ClusterFiles;
import io.sablewire.launcher.node.ClusterLayout;
import io.sablewire.launcher.node.EncryptionKeyFile;
import io.sablewire.launcher.node.FormerHosts;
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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sablewire deploy generate}. */
@Command(
    name = "generate",
    description =
        "Writes credentials and one directory per host. Rerun it to add or replace nodes.")
final class GenerateCommand implements Callable<Integer> {
  @Option(
      names = "--hosts",
      required = true,
      paramLabel = "FILE",
      description = "Lines of ROLE HOST [site=NAME] [count=N] [shard=N] [PORT_NAME=PORT].")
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

  @Option(
      names = "--allow-site-outage",
      description = "Accept a layout that the loss of one site would stop.")
  boolean allowSiteOutage;

  @Option(
      names = "--replace",
      paramLabel = "HOST",
      description =
          "A machine that is gone for good, and whose lines in the host list now name a new one.")
  @Nullable String replacedHost;

  @Mixin OverrideOptions overrides;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    Path directory = output.toAbsolutePath().normalize();
    Path secrets = directory.resolve(ClusterFiles.SECRETS_DIRECTORY);
    PortAssignments ports = readPorts(directory);
    ClusterLayout layout = createLayout(directory, ports);
    checkSites(layout);
    EncryptionKeyFile.distributeKeys(
        secrets, layout.nodes(), node -> resolveNodeDirectory(layout, node));
    Secret.generateMissing(secrets);
    recordReplacement(directory);
    JsonFiles.write(directory.resolve(ClusterLayout.FILE_NAME), layout);
    ports.writeOptions(directory);
    for (String host : layout.nodes().stream().map(NodeSpec::host).distinct().toList()) {
      JsonFiles.write(resolveHostDirectory(host).resolve(ClusterLayout.FILE_NAME), layout);
    }
    for (NodeSpec node : layout.nodes()) {
      // The directory assigns the node to its host, and some ways of copying drop empty ones.
      JsonFiles.write(resolveNodeDirectory(layout, node).resolve(NodeSpec.FILE_NAME), node);
      FormerHosts.readFile(resolveFormerHostsFile(node))
          .writeFile(resolveNodeDirectory(layout, node).resolve(FormerHosts.FILE_NAME));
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
    if (layout.findNodes(Role.API).stream()
        .anyMatch(
            node -> !layout.overrides().findSettings(node).containsKey("default-nameservers"))) {
      System.out.println(
          "Without --set api:default-nameservers=NAME,NAME, a zone is refused unless it names its own nameservers.");
    }
    if (replacedHost != null) {
      // A new database node can become the primary, so its clients must know it first.
      System.out.printf(
          """
          Wrote %d nodes. Never start the nodes of host=%s again.
            1. Copy %s to each host.
            2. If a database node was replaced, restart the api and builder nodes one at a time.
            3. On the new host, run: sablewire deploy start --dir DIR --wait
          """,
          layout.nodes().size(), replacedHost, resolveHostDirectory("HOST"));
      return 0;
    }
    System.out.printf(
        "Wrote %d nodes. Copy %s to each host and run there:%n"
            + "  sablewire deploy start --dir DIR --bootstrap   (--bootstrap only for a new cluster or shard)%n",
        layout.nodes().size(), resolveHostDirectory("HOST"));
    return 0;
  }

  private PortAssignments readPorts(Path directory) throws IOException {
    ClusterLayout existing =
        Files.exists(directory.resolve(ClusterLayout.FILE_NAME))
            ? ClusterLayout.read(directory)
            : null;
    PortAssignments ports =
        new PortAssignments(
            existing != null && existing.basePort() == basePort
                ? existing
                : ClusterLayout.createEmpty(basePort, isSmall, !allowInsecure));
    ports.readOptions(directory);
    return ports;
  }

  private ClusterLayout createLayout(Path directory, PortAssignments ports) throws IOException {
    if (!Files.isReadable(hostsFile)) {
      throw new UsageException("Cannot read --hosts=%s", hostsFile);
    }
    ClusterLayout layout =
        HostList.parseLayout(
            ClusterLayout.createEmpty(basePort, isSmall, !allowInsecure)
                .addOverrides(overrides.toSettings()),
            Files.readAllLines(hostsFile),
            ports);
    if (replacedHost == null && !Files.exists(directory.resolve(ClusterLayout.FILE_NAME))) {
      return layout;
    }
    ClusterLayout existing = ClusterLayout.read(directory);
    if (existing.tls() == allowInsecure) {
      throw new UsageException(
          "%s was generated %s --allow-insecure, and nodes with and without TLS cannot work together",
          directory, existing.tls() ? "without" : "with");
    }
    if (replacedHost != null
        && (existing.nodes().stream().noneMatch(this::isReplaced)
            || layout.nodes().stream().anyMatch(this::isReplaced))) {
      throw new UsageException(
          "--replace=%s must be a host in %s that --hosts=%s no longer names",
          replacedHost, directory, hostsFile);
    }
    for (Role role : List.of(Role.DATABASE, Role.LOG, Role.COORDINATOR)) {
      // Nodes of other roles have shard=0, so this leaves out only the nodes of added shards.
      List<NodeSpec> nodes =
          layout.findNodes(role).stream()
              .filter(node -> node.shard() < existing.countShards())
              .toList();
      if (!areUnchangedOrReplaced(existing.findNodes(role), nodes)) {
        throw new UsageException(
            "The %s nodes or their ports differ from those in %s. Only api, builder, edge and relay"
                + " lines and new shards can be added, at the end of the host list. A lost machine needs --replace",
            role, directory);
      }
    }
    return new ClusterLayout(
        existing.clusterId(),
        basePort,
        isSmall,
        layout.tls(),
        layout.overrides(),
        NodeNumbers.assignNumbers(layout, existing, this::isReplaced),
        existing.controllers());
  }

  private void checkSites(ClusterLayout layout) {
    List<String> outages = SiteCheck.listOutages(layout);
    if (outages.isEmpty()) {
      return;
    }
    String message =
        "The loss of one site would stop the cluster:\n  " + String.join("\n  ", outages);
    if (!allowSiteOutage) {
      throw new UsageException(
          "%s%nSpread these nodes over three sites, or pass --allow-site-outage", message);
    }
    System.out.println(message);
  }

  /** Must precede the new layout, in which the replaced host no longer appears. */
  private void recordReplacement(Path directory) throws IOException {
    if (replacedHost == null) {
      return;
    }
    for (NodeSpec node : ClusterLayout.read(directory).nodes()) {
      if (isReplaced(node)) {
        Path file = resolveFormerHostsFile(node);
        FormerHosts.readFile(file).addHost(node.host()).writeFile(file);
      }
    }
  }

  private Path resolveFormerHostsFile(NodeSpec node) {
    return output.resolve(FormerHosts.FILE_NAME).resolve(node.name());
  }

  private boolean areUnchangedOrReplaced(List<NodeSpec> before, List<NodeSpec> after) {
    return before.size() == after.size()
        && IntStream.range(0, before.size())
            .allMatch(
                index ->
                    isReplaced(before.get(index))
                        ? before.get(index).shard() == after.get(index).shard()
                        : before.get(index).withoutSite().equals(after.get(index).withoutSite()));
  }

  private boolean isReplaced(NodeSpec node) {
    return node.host().equalsIgnoreCase(replacedHost);
  }

  private Path resolveHostDirectory(String host) {
    return output.resolve("hosts").resolve(host);
  }

  private Path resolveNodeDirectory(ClusterLayout layout, NodeSpec node) {
    return new NodeContext(layout, node, resolveHostDirectory(node.host())).getDirectory();
  }
}
