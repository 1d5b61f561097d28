package io.sablewire.launcher.node;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import io.sablewire.runtime.UsageException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Every node of a cluster, with its address. Each node's configuration is derived from this.
 *
 * @param small whether nodes get the least memory that works, for tests and trials
 * @param tls whether all traffic uses TLS
 * @param controllers the numbers of the brokers that are controllers; null for the first three
 */
public record ClusterLayout(
    String clusterId,
    int basePort,
    boolean small,
    boolean tls,
    NodeSettings overrides,
    List<NodeSpec> nodes,
    @Nullable List<Integer> controllers) {
  public static final String FILE_NAME = "layout.json";

  private static final int WITNESS_COUNT = 5;
  public static final int PORT_COUNT = 1000;
  public static final String LOOPBACK_HOST = "127.0.0.1";

  private static final int CONTROLLER_COUNT = 3;

  public static ClusterLayout createEmpty(int basePort, boolean small, boolean tls) {
    if (basePort < 1024 || basePort + PORT_COUNT > 65536) {
      throw new UsageException("--base-port=%d must be between 1024 and 64536", basePort);
    }
    return new ClusterLayout(
        Uuid.randomUuid().toString(), basePort, small, tls, NodeSettings.NONE, List.of(), null);
  }

  public static ClusterLayout read(Path clusterDirectory) {
    Path file = clusterDirectory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      throw new UsageException("%s holds no cluster: %s is missing", clusterDirectory, FILE_NAME);
    }
    return JsonFiles.read(file, ClusterLayout.class);
  }

  /** Adds a node on {@code fixedPorts} and, for its other ports, the host's next unused ones. */
  public ClusterLayout addNode(
      Role role,
      String host,
      int shard,
      boolean relay,
      @Nullable String site,
      Map<String, Integer> fixedPorts) {
    Set<Integer> usedPorts =
        nodes.stream()
            .filter(node -> node.host().equals(host))
            .flatMap(node -> node.ports().values().stream())
            .collect(Collectors.toSet());
    Map<String, Integer> ports = new LinkedHashMap<>();
    for (String portName : role.getPortNames()) {
      int port =
          fixedPorts.getOrDefault(
              portName,
              IntStream.range(basePort, basePort + PORT_COUNT)
                  .filter(
                      unused -> !usedPorts.contains(unused) && !fixedPorts.containsValue(unused))
                  .findFirst()
                  .orElseThrow(
                      () -> new UsageException("host=%s needs over %d ports", host, PORT_COUNT)));
      if (!usedPorts.add(port)) {
        throw new UsageException("port=%d is used twice on host=%s", port, host);
      }
      ports.put(portName, port);
    }
    List<NodeSpec> allNodes = new ArrayList<>(nodes);
    allNodes.add(new NodeSpec(role, findNodes(role).size() + 1, host, ports, shard, relay, site));
    return new ClusterLayout(clusterId, basePort, small, tls, overrides, allNodes, controllers);
  }

  public ClusterLayout addOverrides(NodeSettings later) {
    return new ClusterLayout(
        clusterId, basePort, small, tls, overrides.append(later), nodes, controllers);
  }

  public ClusterLayout removeOverride(String name) {
    return new ClusterLayout(
        clusterId, basePort, small, tls, overrides.removeOverride(name), nodes, controllers);
  }

  /** Makes the first broker of each of three sites a controller, if there are that many sites. */
  public ClusterLayout spreadControllers() {
    Map<@Nullable String, Integer> firstNumbers = new LinkedHashMap<>();
    findNodes(Role.LOG).forEach(node -> firstNumbers.putIfAbsent(node.site(), node.number()));
    List<Integer> numbers = firstNumbers.values().stream().limit(CONTROLLER_COUNT).toList();
    return numbers.size() < CONTROLLER_COUNT
        ? this
        : new ClusterLayout(clusterId, basePort, small, tls, overrides, nodes, numbers);
  }

  public List<NodeSpec> findControllers() {
    return findNodes(Role.LOG).stream()
        .filter(node -> controllers == null || controllers.contains(node.number()))
        .limit(CONTROLLER_COUNT)
        .toList();
  }

  public List<NodeSpec> findRoots() {
    return findNodes(Role.EDGE).stream().filter(node -> !node.relay()).toList();
  }

  /**
   * Returns the relays that are the witnesses of all: the first of each site, or of each host
   * without one, then the second, and so on. The loss of most witnesses would delay other relays.
   */
  public List<NodeSpec> findWitnesses() {
    Multiset<String> relayCounts = HashMultiset.create();
    ListMultimap<Integer, NodeSpec> relaysByRank =
        MultimapBuilder.treeKeys().arrayListValues().build();
    for (NodeSpec node : findNodes(Role.EDGE)) {
      if (node.relay()) {
        relaysByRank.put(
            relayCounts.add(Objects.requireNonNullElse(node.site(), node.host()), 1), node);
      }
    }
    return relaysByRank.values().stream().limit(WITNESS_COUNT).toList();
  }

  /** Returns the addresses of the database nodes, brokers and roots in {@code site}. */
  List<String> listSiteServers(String site) {
    return Stream.of(findNodes(Role.DATABASE), findNodes(Role.LOG), findRoots())
        .flatMap(List::stream)
        .filter(node -> site.equals(node.site()))
        .map(node -> node.formatAddress(node.role() == Role.EDGE ? "store" : "client"))
        .toList();
  }

  public List<NodeSpec> findNodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  public NodeSpec findNode(String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new UsageException(
                    "Unknown node=%s; expected one of %s",
                    name, nodes.stream().map(NodeSpec::name).toList()));
  }

  public List<NodeSpec> findShardNodes(int shard) {
    return findNodes(Role.DATABASE).stream().filter(node -> node.shard() == shard).toList();
  }

  /** On one host a stall is common to all nodes, so failing over sooner gains little. */
  public boolean hasSeveralHosts() {
    return nodes.stream().map(NodeSpec::host).distinct().count() > 1;
  }

  public int countShards() {
    return findNodes(Role.DATABASE).stream().mapToInt(node -> node.shard() + 1).max().orElse(0);
  }

  public List<String> listRootStoreAddresses() {
    return findRoots().stream().map(node -> node.formatAddress("store")).toList();
  }

  public String formatKafkaBootstrap() {
    return joinAddresses(findNodes(Role.LOG), "client");
  }

  public String formatUrl(NodeSpec node, String portName) {
    return (tls ? "https://" : "http://") + node.formatAddress(portName);
  }

  /** Returns one libpq URL per shard. {@code authority} is the CA file, used with TLS. */
  public List<String> listDatabaseUrls(String password, Path authority) {
    return IntStream.range(0, countShards())
        .mapToObj(
            shard ->
                "postgresql://sablewire:%s@%s/sablewire?target_session_attrs=read-write%s"
                    .formatted(
                        password,
                        joinAddresses(findShardNodes(shard), "client"),
                        tls ? "&sslmode=verify-full&sslrootcert=" + authority : ""))
        .toList();
  }

  static String joinAddresses(List<NodeSpec> nodes, String portName) {
    return nodes.stream().map(node -> node.formatAddress(portName)).collect(joining(","));
  }
}
