package io.sablewire.launcher.local;

import io.sablewire.launcher.node.ClusterLayout;
import io.sablewire.launcher.node.EncryptionKeyFile;
import io.sablewire.launcher.node.JsonFiles;
import io.sablewire.launcher.node.NodeContext;
import io.sablewire.launcher.node.NodeGroup;
import io.sablewire.launcher.node.NodeProcess;
import io.sablewire.launcher.node.PrivateFiles;
import io.sablewire.launcher.node.Role;
import io.sablewire.launcher.node.Secret;
import io.sablewire.launcher.node.TlsCredentials;
import io.sablewire.runtime.UsageException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A cluster whose nodes are processes on this machine. Operations on it may overlap. */
public final class LocalCluster {
  private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(60);

  private final Path directory;

  public LocalCluster(Path directory) {
    this.directory = directory.toAbsolutePath().normalize();
  }

  /** Creates or reopens the cluster, and returns when every node is ready. */
  public ClusterFile startAll(ClusterSize size) throws Exception {
    Files.createDirectories(directory);
    return PrivateFiles.callWithLock(
        directory.resolve("up.lock"),
        () -> {
          writeLayout(size);
          NodeGroup nodes = openNodes();
          boolean wasRunning = nodes.processes().stream().anyMatch(NodeProcess::isRunning);
          try {
            startNodes(nodes);
          } catch (Exception e) {
            if (!wasRunning) {
              nodes.stopAll();
            }
            throw addOverrideHint(e);
          }
          return writeClusterFile();
        });
  }

  /** A node may have failed because of a mistyped override of this or an earlier command. */
  private Exception addOverrideHint(Exception failure) {
    List<String> names = ClusterLayout.read(directory).overrides().listNames();
    if (failure instanceof UsageException && !names.isEmpty()) {
      return new UsageException(
          "%s%nThe cluster has stored overrides=%s; 'local up --unset NAME' removes one.",
          String.valueOf(failure.getMessage()), names);
    }
    return failure;
  }

  public void stopAll() throws Exception {
    openNodes().stopAll();
  }

  /**
   * Starts a node unless it is running, and returns whether it became ready. It does not wait while
   * another stopped node could be the reason, so that callers can start nodes one after another.
   */
  public boolean startNode(String name) throws Exception {
    launchNode(name);
    boolean areOthersRunning = openNodes().processes().stream().allMatch(NodeProcess::isRunning);
    return openNode(name)
        .waitUntilReady(areOthersRunning ? RESTART_TIMEOUT : Duration.ofSeconds(5));
  }

  /** Starts a node unless it is running, and records its pid in cluster.json. */
  public void launchNode(String name) throws Exception {
    NodeProcess process = openNode(name);
    if (process.context().node().role() == Role.API) {
      // After an upgrade, a node may be restarted before the first 'local up'.
      distributeEncryptionKeys(ClusterLayout.read(directory));
    }
    process.start(false);
    writeClusterFile();
  }

  public NodeProcess openNode(String name) {
    ClusterLayout layout = ClusterLayout.read(directory);
    return new NodeProcess(new NodeContext(layout, layout.findNode(name), directory));
  }

  public NodeGroup openNodes() {
    ClusterLayout layout = ClusterLayout.read(directory);
    return NodeGroup.create(layout, layout.nodes(), directory);
  }

  public Path getDirectory() {
    return directory;
  }

  private void writeLayout(ClusterSize size) throws Exception {
    Path layoutFile = directory.resolve(ClusterLayout.FILE_NAME);
    boolean isNew = !Files.exists(layoutFile);
    ClusterLayout layout =
        isNew ? size.createLayout() : size.updateLayout(ClusterLayout.read(directory));
    if (isNew) {
      PrivateFiles.write(getBootstrapMarker(), "");
    } else {
      int firstAddedShard = ClusterLayout.read(directory).countShards();
      for (int shard = firstAddedShard; shard < layout.countShards(); shard++) {
        PrivateFiles.write(getBootstrapMarker(shard), "");
      }
    }
    Path secrets = directory.resolve(ClusterFiles.SECRETS_DIRECTORY);
    distributeEncryptionKeys(layout);
    Secret.generateMissing(secrets);
    TlsCredentials credentials = layout.tls() ? new TlsCredentials(secrets) : null;
    NodeGroup.create(layout, layout.nodes(), directory)
        .applyInParallel(
            process -> {
              NodeContext context = process.context();
              if (!process.isRunning()) {
                Secret.copyForNode(context.node(), secrets, context.getDirectory());
                if (credentials != null) {
                  credentials.issueCertificates(context.node(), context.getDirectory());
                }
              }
            });
    JsonFiles.write(layoutFile, layout);
  }

  private void distributeEncryptionKeys(ClusterLayout layout) throws Exception {
    PrivateFiles.callWithLock(
        directory.resolve("cluster.lock"),
        () -> {
          EncryptionKeyFile.distributeKeys(
              directory.resolve(ClusterFiles.SECRETS_DIRECTORY),
              layout.nodes(),
              node -> new NodeContext(layout, node, directory).getDirectory());
          return true;
        });
  }

  private void startNodes(NodeGroup nodes) throws Exception {
    boolean isBootstrap = Files.exists(getBootstrapMarker());
    NodeGroup servers = nodes.selectRoles(role -> !role.isApplication());
    servers.applyInParallel(
        process ->
            process.start(
                isBootstrap || Files.exists(getBootstrapMarker(process.context().node().shard()))));
    servers.waitUntilAllReady();
    Files.deleteIfExists(getBootstrapMarker());
    for (NodeProcess process : servers.processes()) {
      Files.deleteIfExists(getBootstrapMarker(process.context().node().shard()));
    }
    nodes.startAll(false);
    writeClusterFile();
    nodes.waitUntilAllReady();
  }

  private ClusterFile writeClusterFile() throws Exception {
    return PrivateFiles.callWithLock(
        directory.resolve("cluster.lock"),
        () -> {
          ClusterFile file = ClusterFiles.describeCluster(ClusterLayout.read(directory), directory);
          JsonFiles.write(directory.resolve(ClusterFile.FILE_NAME), file);
          return file;
        });
  }

  /** Exists until Kafka, etcd and PostgreSQL have formed their first quorums. */
  private Path getBootstrapMarker() {
    return directory.resolve("bootstrap");
  }

  /** Exists until an added shard has its first primary. */
  private Path getBootstrapMarker(int shard) {
    return directory.resolve("bootstrap-shard-" + shard);
  }
}
