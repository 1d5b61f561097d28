package io.sablewire.launcher.node;

import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One process of a cluster.
 *
 * @param number the 1-based index among the nodes of its role
 * @param shard the shard index of a database node; otherwise 0
 * @param relay whether an edge node replicates from other edge nodes instead of Kafka
 * @param site the failure domain of the host, if the cluster names them
 */
public record NodeSpec(
    Role role,
    int number,
    String host,
    Map<String, Integer> ports,
    int shard,
    boolean relay,
    @Nullable String site) {
  /** Only the node directories of a generated deployment have this file. */
  public static final String FILE_NAME = "node.json";

  public String name() {
    return role + "-" + number;
  }

  public NodeSpec withoutSite() {
    return new NodeSpec(role, number, host, ports, shard, relay, null);
  }

  public int findPort(String portName) {
    return requireNonNull(ports.get(portName), portName);
  }

  public String formatAddress(String portName) {
    return HostAndPort.fromParts(host, findPort(portName)).toString();
  }
}
