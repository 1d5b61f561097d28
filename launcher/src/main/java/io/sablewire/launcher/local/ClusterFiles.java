package io.sablewire.launcher.local;

import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import io.sablewire.launcher.node.ClusterLayout;
import io.sablewire.launcher.node.NodeContext;
import io.sablewire.launcher.node.NodeProcess;
import io.sablewire.launcher.node.NodeSpec;
import io.sablewire.launcher.node.Role;
import io.sablewire.launcher.node.Secret;
import io.sablewire.launcher.node.TlsCredentials;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Derives {@link ClusterFile} from a layout and the files in a cluster directory. */
public final class ClusterFiles {
  public static final String SECRETS_DIRECTORY = "secrets";

  private ClusterFiles() {}

  public static ClusterFile describeCluster(ClusterLayout layout, Path directory) {
    Path secrets = directory.resolve(SECRETS_DIRECTORY);
    Path authority = secrets.resolve(NodeContext.AUTHORITY_FILE);
    return new ClusterFile(
        layout.findNodes(Role.API).stream().map(node -> layout.formatUrl(node, "client")).toList(),
        Secret.OPERATOR_TOKEN.readValue(secrets),
        Secret.CLUSTER_TOKEN.readValue(secrets),
        layout.formatKafkaBootstrap(),
        layout.listDatabaseUrls(Secret.DATABASE_PASSWORD.readValue(secrets), authority),
        layout.listRootStoreAddresses(),
        layout.tls() ? authority.toString() : null,
        layout.tls() ? secrets.resolve(TlsCredentials.KAFKA_CONFIG_FILE).toString() : null,
        layout.nodes().stream()
            .map(node -> describeNode(new NodeContext(layout, node, directory)))
            .toList());
  }

  /** Describes the nodes whose files are in {@code hostDirectory}. */
  public static List<NodeEntry> describeHostNodes(Path hostDirectory) {
    ClusterLayout layout = ClusterLayout.read(hostDirectory);
    return layout.nodes().stream()
        .map(node -> new NodeContext(layout, node, hostDirectory))
        .filter(context -> Files.exists(context.getDirectory()))
        .map(ClusterFiles::describeNode)
        .toList();
  }

  private static NodeEntry describeNode(NodeContext context) {
    NodeSpec node = context.node();
    // A generated deployment has its nodes' files on other machines.
    boolean isLocal = Files.exists(context.getDirectory());
    return new NodeEntry(
        node.name(),
        node.role(),
        new NodeProcess(context).findLastPid().orElse(null),
        isLocal ? context.getDataDirectory().toString() : null,
        isLocal ? context.getLogFile().toString() : null,
        node.role().isApplication() ? context.layout().formatUrl(node, "admin") : null,
        findAddress(node, "client"),
        findAddress(node, "dns"),
        findAddress(node, "dns-update"),
        findAddress(node, "store"),
        node.role() == Role.DATABASE ? node.shard() : null,
        node.site());
  }

  private static @Nullable String findAddress(NodeSpec node, String portName) {
    return node.ports().containsKey(portName) ? node.formatAddress(portName) : null;
  }
}
