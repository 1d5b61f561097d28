package io.sablewire.launcher.local;

import io.sablewire.launcher.node.JsonFiles;
import io.sablewire.launcher.node.Role;
import io.sablewire.launcher.node.TlsClients;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.UsageException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}: what a client needs to reach every node.
 *
 * @param databaseUrls one libpq URL per shard
 * @param storeAddresses the store RPC addresses of the root edge nodes
 * @param tlsCa the certificate authority's file, if the cluster uses TLS
 * @param kafkaConfig the file of Kafka client properties, if the cluster needs any
 */
public record ClusterFile(
    List<String> apiUrls,
    String operatorToken,
    String clusterToken,
    String kafkaBootstrap,
    List<String> databaseUrls,
    List<String> storeAddresses,
    @Nullable String tlsCa,
    @Nullable String kafkaConfig,
    List<NodeEntry> nodes) {
  public static final String FILE_NAME = "cluster.json";
  public static final String DEFAULT_DIRECTORY = ".sablewire/cluster";

  /**
   * One process.
   *
   * @param pid the process that was started last, which may have ended
   * @param address the client address of an API, log, database or coordinator node
   * @param shard the shard index of a database node
   */
  public record NodeEntry(
      String name,
      Role role,
      @Nullable Long pid,
      @Nullable String dataDirectory,
      @Nullable String logFile,
      @Nullable String adminUrl,
      @Nullable String address,
      @Nullable String dnsAddress,
      @Nullable String dnsUpdateAddress,
      @Nullable String storeAddress,
      @Nullable Integer shard,
      @Nullable String site) {}

  public static ClusterFile read(Path clusterDirectory) {
    Path file = clusterDirectory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      throw new UsageException("%s does not exist: run 'sablewire local up' or set --dir", file);
    }
    return JsonFiles.read(file, ClusterFile.class);
  }

  public List<NodeEntry> findNodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  public NodeEntry findNode(String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new UsageException("The cluster has no node=%s", name));
  }

  public KafkaOptions createKafkaOptions() {
    return KafkaOptions.of(kafkaBootstrap, kafkaConfig == null ? null : Path.of(kafkaConfig));
  }

  /** Returns a builder for HTTP clients that trust this cluster's certificate authority. */
  public HttpClient.Builder createHttpClientBuilder() {
    return TlsClients.createHttpClientBuilder(tlsCa == null ? null : Path.of(tlsCa));
  }
}
