package io.sablewire.checker.client;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The members of {@code cluster.json} that the checker uses. */
public record Cluster(
    List<String> apiUrls,
    String operatorToken,
    String kafkaBootstrap,
    List<String> databaseUrls,
    @Nullable String tlsCa,
    @Nullable String kafkaConfig,
    List<Node> nodes) {
  public static final String FILE_NAME = "cluster.json";

  /** The members that a node's role does not have are null. */
  public record Node(
      String name,
      String role,
      long pid,
      String dataDirectory,
      String adminUrl,
      @Nullable String address,
      String dnsAddress,
      @Nullable String dnsUpdateAddress,
      @Nullable Integer shard,
      @Nullable String site) {
    public String getHost() {
      return URI.create(address == null ? adminUrl : "//" + address).getHost();
    }
  }

  public static Cluster readFile(Path directory) throws IOException {
    return JsonMapper.builder()
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .build()
        .readValue(directory.resolve(FILE_NAME).toFile(), Cluster.class);
  }

  public List<Node> findNodes(String role) {
    return nodes.stream().filter(node -> node.role().equals(role)).toList();
  }
}
