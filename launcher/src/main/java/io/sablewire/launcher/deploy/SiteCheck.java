package io.sablewire.launcher.deploy;

import io.sablewire.launcher.node.ClusterLayout;
import io.sablewire.launcher.node.NodeSpec;
import io.sablewire.launcher.node.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Finds the sites whose loss would stop a cluster. */
final class SiteCheck {
  /** Nodes of which {@code minCount} must run. */
  private record Quorum(String label, List<NodeSpec> nodes, int minCount) {
    static Quorum ofMajority(String label, List<NodeSpec> nodes) {
      return new Quorum(label, nodes, nodes.size() / 2 + 1);
    }
  }

  private SiteCheck() {}

  /** Returns one line for each role and site; none if the layout has no sites. */
  static List<String> listOutages(ClusterLayout layout) {
    List<String> outages = new ArrayList<>();
    for (Quorum quorum : listQuorums(layout)) {
      List<String> sites = quorum.nodes().stream().map(NodeSpec::site).toList();
      for (String site : sites.stream().filter(Objects::nonNull).distinct().toList()) {
        long remainingCount = sites.stream().filter(other -> !site.equals(other)).count();
        if (remainingCount < quorum.minCount()) {
          outages.add(
              "%s: the loss of site=%s leaves %d of %d nodes; expected at least %d"
                  .formatted(
                      quorum.label(), site, remainingCount, sites.size(), quorum.minCount()));
        }
      }
    }
    return outages;
  }

  private static List<Quorum> listQuorums(ClusterLayout layout) {
    List<Quorum> quorums = new ArrayList<>();
    for (int shard = 0; shard < layout.countShards(); shard++) {
      quorums.add(Quorum.ofMajority("role=database shard=" + shard, layout.findShardNodes(shard)));
    }
    quorums.add(Quorum.ofMajority("role=coordinator", layout.findNodes(Role.COORDINATOR)));
    // With controllers in three sites, each partition also has its replicas in three.
    quorums.add(Quorum.ofMajority("role=log (controllers)", layout.findControllers()));
    quorums.add(new Quorum("role=api", layout.findNodes(Role.API), 1));
    quorums.add(new Quorum("role=builder", layout.findNodes(Role.BUILDER), 1));
    List<NodeSpec> roots = layout.findRoots();
    boolean hasRootLog =
        roots.stream()
            .map(root -> layout.overrides().findSettings(root).get("edge-log"))
            .anyMatch("roots"::equalsIgnoreCase);
    quorums.add(
        hasRootLog
            ? Quorum.ofMajority("role=edge (edge-log=roots)", roots)
            : new Quorum("role=edge", roots, 1));
    return quorums;
  }
}
