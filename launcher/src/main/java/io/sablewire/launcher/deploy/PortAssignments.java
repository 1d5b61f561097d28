package io.sablewire.launcher.deploy;

import com.google.common.collect.Maps;
import io.sablewire.launcher.node.ClusterLayout;
import io.sablewire.launcher.node.NodeSpec;
import io.sablewire.launcher.node.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Keeps the ports of running nodes when other lines of their host are added or removed. */
final class PortAssignments {
  private final List<NodeSpec> unmatched;

  /** The previous nodes and the added ones, whose ports no further node gets by default. */
  private ClusterLayout reserved;

  PortAssignments(ClusterLayout previous) {
    reserved = previous;
    unmatched = new ArrayList<>(previous.nodes());
  }

  /** Returns the ports of the next line's node. Call it in the order of the lines. */
  Map<String, Integer> assignPorts(
      Role role, String host, int shard, boolean isRelay, Map<String, Integer> fixedPorts) {
    if (reserved.nodes().stream().noneMatch(node -> node.host().equals(host))) {
      return fixedPorts;
    }
    List<NodeSpec> candidates =
        unmatched.stream()
            .filter(node -> node.role() == role && node.host().equals(host))
            .filter(node -> node.shard() == shard && node.relay() == isRelay)
            .toList();
    if (candidates.isEmpty()) {
      reserved = reserved.addNode(role, host, shard, isRelay, Map.of());
      return mergePorts(reserved.nodes().getLast(), fixedPorts);
    }
    NodeSpec match =
        candidates.stream()
            .filter(node -> mergePorts(node, fixedPorts).equals(node.ports()))
            .findFirst()
            .orElse(candidates.getFirst());
    unmatched.remove(match);
    return mergePorts(match, fixedPorts);
  }

  /** A port outside the default range came from an option, and ends with it. */
  private Map<String, Integer> mergePorts(NodeSpec node, Map<String, Integer> fixedPorts) {
    int basePort = reserved.basePort();
    Map<String, Integer> ports =
        new HashMap<>(
            Maps.filterValues(
                node.ports(),
                port -> port >= basePort && port < basePort + ClusterLayout.PORT_COUNT));
    ports.putAll(fixedPorts);
    return ports;
  }
}
