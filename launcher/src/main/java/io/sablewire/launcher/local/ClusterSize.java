package io.sablewire.launcher.local;

import io.sablewire.launcher.node.ClusterLayout;
import io.sablewire.launcher.node.OverrideOptions;
import io.sablewire.launcher.node.Role;
import io.sablewire.launcher.node.TestNetwork;
import io.sablewire.runtime.UsageException;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags of {@code local up}. Unset flags keep the values of an existing cluster. */
public final class ClusterSize {
  private static final int DEFAULT_BASE_PORT = 8000;
  private static final int SITE_COUNT = 3;

  @Option(names = "--base-port", paramLabel = "P", description = "Uses P..P+999. Default: 8000.")
  @Nullable Integer basePort;

  @Option(names = "--small", description = "One node of each role, with little memory.")
  boolean isSmall;

  @Option(names = "--tls", description = "TLS on every connection, as in a generated deployment.")
  boolean usesTls;

  @Option(names = "--apis", paramLabel = "N", description = "API nodes. Default: 2.")
  @Nullable Integer apiCount;

  @Option(names = "--builders", paramLabel = "N", description = "Builders. Default: 2.")
  @Nullable Integer builderCount;

  @Option(names = "--edges", paramLabel = "N", description = "Edge nodes. Default: 3.")
  @Nullable Integer edgeCount;

  @Option(
      names = "--root-edges",
      paramLabel = "N",
      description = "Edge nodes that read Kafka; the others form the relay tree. Default: 3.")
  int rootEdgeCount = 3;

  @Option(names = "--brokers", paramLabel = "N", description = "Kafka brokers. Default: 3.")
  @Nullable Integer brokerCount;

  @Option(names = "--shards", paramLabel = "N", description = "Database shards. Default: 1.")
  @Nullable Integer shardCount;

  @Option(names = "--standbys", paramLabel = "0|2", description = "Standbys per shard. Default: 2.")
  @Nullable Integer standbyCount;

  @Option(
      names = "--three-sites",
      description = "Assign each role's nodes to three sites in turn. Counts then default to 3.")
  boolean hasSites;

  @Mixin OverrideOptions overrides = new OverrideOptions();

  @Option(
      names = "--unset",
      paramLabel = "ROLE:KEY",
      description = "Removes a stored --set, or with ROLE:OPTION a stored --java-option.")
  Set<String> removedOverrides = Set.of();

  public ClusterLayout createLayout() {
    ClusterLayout layout =
        ClusterLayout.createEmpty(
            basePort == null ? DEFAULT_BASE_PORT : basePort, isSmall, usesTls);
    layout = growRole(layout, Role.API, "--apis", selectCount(apiCount, 2));
    layout = growRole(layout, Role.BUILDER, "--builders", selectCount(builderCount, 2));
    layout = growRole(layout, Role.LOG, "--brokers", selectCount(brokerCount, 3));
    int standbys = standbyCount != null ? standbyCount : isSmall && !hasSites ? 0 : 2;
    layout = growShards(layout, shardCount != null ? shardCount : 1, standbys);
    if (standbys > 0) {
      layout = growRole(layout, Role.COORDINATOR, "--standbys", 3);
    }
    return updateLayout(growRole(layout, Role.EDGE, "--edges", selectCount(edgeCount, 3)));
  }

  /** Adds the requested nodes and overrides to the layout of an existing cluster. */
  ClusterLayout updateLayout(ClusterLayout existing) {
    checkUnchanged("--base-port", basePort, existing.basePort());
    if (usesTls && !existing.tls()) {
      throw new UsageException("--tls: the existing cluster has no TLS; use another --dir");
    }
    if (hasSites && existing.nodes().getFirst().site() == null) {
      throw new UsageException(
          "--three-sites: the existing cluster has no sites; use another --dir");
    }
    checkUnchanged("--standbys", standbyCount, existing.findShardNodes(0).size() - 1);
    checkUnchanged("--brokers", brokerCount, existing.findNodes(Role.LOG).size());
    ClusterLayout layout = growRole(existing, Role.API, "--apis", apiCount);
    layout = growRole(layout, Role.BUILDER, "--builders", builderCount);
    layout = growRole(layout, Role.EDGE, "--edges", edgeCount);
    if (shardCount != null) {
      layout = growShards(layout, shardCount, existing.findShardNodes(0).size() - 1);
    }
    for (String name : removedOverrides) {
      layout = layout.removeOverride(name);
    }
    return layout.addOverrides(overrides.toSettings());
  }

  private int selectCount(@Nullable Integer requested, int defaultCount) {
    return requested != null ? requested : hasSites ? SITE_COUNT : isSmall ? 1 : defaultCount;
  }

  private ClusterLayout addNode(ClusterLayout layout, Role role, int shard, boolean isRelay) {
    boolean needsSite =
        !isRelay
            && (layout.nodes().isEmpty() ? hasSites : layout.nodes().getFirst().site() != null);
    String site = needsSite ? "site-" + (layout.findNodes(role).size() % SITE_COUNT + 1) : null;
    return layout.addNode(role, TestNetwork.selectHost(layout), shard, isRelay, site, Map.of());
  }

  private ClusterLayout growRole(
      ClusterLayout layout, Role role, String flag, @Nullable Integer count) {
    if (count == null) {
      return layout;
    }
    int existingCount = layout.findNodes(role).size();
    if (count < Math.max(1, existingCount) || rootEdgeCount < 1) {
      throw new UsageException(
          "%s=%d must be at least %d, and --root-edges at least 1",
          flag, count, Math.max(1, existingCount));
    }
    for (int index = existingCount; index < count; index++) {
      boolean isRelay = role == Role.EDGE && index >= rootEdgeCount;
      layout = addNode(layout, role, 0, isRelay);
    }
    return layout;
  }

  private ClusterLayout growShards(ClusterLayout layout, int shards, int standbys) {
    int minShards = Math.max(1, layout.countShards());
    if (shards < minShards || shards > 64 || (standbys != 0 && standbys != 2)) {
      throw new UsageException(
          "--shards=%d must be %d to 64 and --standbys=%d must be 0 or 2",
          shards, minShards, standbys);
    }
    for (int shard = layout.countShards(); shard < shards; shard++) {
      for (int member = 0; member <= standbys; member++) {
        layout = addNode(layout, Role.DATABASE, shard, false);
      }
    }
    return layout;
  }

  private static void checkUnchanged(String flag, @Nullable Integer requested, int existing) {
    if (requested != null && requested != existing) {
      throw new UsageException(
          "%s=%d differs from the existing cluster's %d; use another --dir",
          flag, requested, existing);
    }
  }
}
