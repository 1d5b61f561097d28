package io.sablewire.launcher.deploy;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import com.google.common.primitives.Ints;
import io.sablewire.core.model.Labels;
import io.sablewire.launcher.node.ClusterLayout;
import io.sablewire.launcher.node.NodeSpec;
import io.sablewire.launcher.node.Role;
import io.sablewire.runtime.UsageException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Parses a host list: one {@code ROLE HOST [OPTION=NUMBER...]} per line. */
final class HostList {
  private static final Splitter FIELDS = Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();

  private HostList() {}

  static ClusterLayout parseLayout(ClusterLayout emptyLayout, List<String> lines) {
    return parseLayout(emptyLayout, lines, emptyLayout);
  }

  /** Nodes that {@code previous} has too keep their ports. */
  static ClusterLayout parseLayout(
      ClusterLayout emptyLayout, List<String> lines, ClusterLayout previous) {
    PortAssignments ports = new PortAssignments(previous);
    ClusterLayout layout = emptyLayout;
    for (int index = 0; index < lines.size(); index++) {
      String text = lines.get(index).replace("\uFEFF", "").replaceFirst("#.*", "");
      List<String> fields = FIELDS.splitToList(text.toLowerCase(Locale.ROOT));
      try {
        layout = fields.isEmpty() ? layout : addNodes(layout, fields, ports);
      } catch (UsageException e) {
        throw new UsageException(
            "Host list, line %d: %s", index + 1, String.valueOf(e.getMessage()));
      }
    }
    checkNodeCounts(layout);
    return layout;
  }

  private static ClusterLayout addNodes(
      ClusterLayout layout, List<String> fields, PortAssignments ports) {
    if (fields.size() < 2) {
      throw new UsageException("expected ROLE HOST [OPTION=NUMBER...]");
    }
    boolean isRelay = fields.getFirst().equals("relay");
    Role role = isRelay ? Role.EDGE : parseRole(fields.getFirst());
    String host = fields.get(1);
    if (!InetAddresses.isInetAddress(host) && !host.matches("[a-z0-9][a-z0-9.-]*")) {
      throw new UsageException("'%s' is neither a host name nor an IP address", host);
    }
    Map<String, Integer> options = parseOptions(role, fields.subList(2, fields.size()));
    int count = Objects.requireNonNullElse(options.remove("count"), 1);
    int shard = Objects.requireNonNullElse(options.remove("shard"), 0);
    for (int index = 0; index < count; index++) {
      layout =
          layout.addNode(
              role, host, shard, isRelay, ports.assignPorts(role, host, shard, isRelay, options));
    }
    return layout;
  }

  private static Role parseRole(String name) {
    return Labels.findConstant(Role.class, name)
        .orElseThrow(
            () ->
                new UsageException(
                    "unknown role '%s'; expected relay or one of %s",
                    name, List.of(Role.values())));
  }

  private static Map<String, Integer> parseOptions(Role role, List<String> fields) {
    Map<String, Integer> options = new HashMap<>();
    for (String field : fields) {
      List<String> parts = Splitter.on('=').limit(2).splitToList(field);
      String name = parts.getFirst();
      boolean isShard = name.equals("shard") && role == Role.DATABASE;
      if (!isShard && !name.equals("count") && !role.getPortNames().contains(name)) {
        throw new UsageException(
            "unknown option '%s'; expected count, a database's shard, or a port of %s",
            name, role.getPortNames());
      }
      Integer value = Ints.tryParse(parts.getLast());
      if (value == null || value < (isShard ? 0 : 1) || value > 65535) {
        throw new UsageException("'%s' needs a positive number of at most 65535", field);
      }
      options.put(name, value);
    }
    return options;
  }

  private static void checkNodeCounts(ClusterLayout layout) {
    for (Role role : List.of(Role.API, Role.BUILDER, Role.LOG, Role.DATABASE)) {
      if (layout.findNodes(role).isEmpty()) {
        throw new UsageException("The host list has no %s node", role);
      }
    }
    if (layout.listRootStoreAddresses().isEmpty()) {
      throw new UsageException("The host list has no edge node");
    }
    for (int shard = 0; shard < layout.countShards(); shard++) {
      List<NodeSpec> members = layout.findShardNodes(shard);
      if (members.size() != 1 && members.size() != 3) {
        throw new UsageException("shard=%d has %d nodes; expected 1 or 3", shard, members.size());
      }
      if (members.size() == 3 && layout.findNodes(Role.COORDINATOR).size() != 3) {
        throw new UsageException("shard=%d has standbys, which need 3 coordinator nodes", shard);
      }
    }
  }
}
