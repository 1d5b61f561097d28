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
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Parses a host list: one {@code ROLE HOST [OPTION=VALUE...]} per line. */
final class HostList {
  private static final Splitter FIELDS = Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();

  /** One node of a line, with the ports that its options set. */
  record NodeLine(
      int lineNumber,
      Role role,
      String host,
      int shard,
      boolean isRelay,
      @Nullable String site,
      Map<String, Integer> ports) {
    NodeLine withPlacement(@Nullable String hostSite, int shardIndex) {
      return new NodeLine(lineNumber, role, host, shardIndex, isRelay, hostSite, ports);
    }
  }

  private HostList() {}

  static ClusterLayout parseLayout(ClusterLayout emptyLayout, List<String> lines) {
    return parseLayout(emptyLayout, lines, new PortAssignments(emptyLayout));
  }

  static ClusterLayout parseLayout(
      ClusterLayout emptyLayout, List<String> lines, PortAssignments assignments) {
    List<NodeLine> nodes = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      String text = lines.get(index).replace("\uFEFF", "").replaceFirst("#.*", "");
      List<String> fields = FIELDS.splitToList(text.toLowerCase(Locale.ROOT));
      try {
        nodes.addAll(fields.isEmpty() ? List.of() : parseNodes(index + 1, fields));
      } catch (UsageException e) {
        throw addLineNumber(index + 1, e);
      }
    }
    nodes = SitePlacement.placeNodes(nodes);
    List<Map<String, Integer>> ports = assignments.assignPorts(nodes);
    ClusterLayout layout = emptyLayout;
    for (int index = 0; index < nodes.size(); index++) {
      NodeLine node = nodes.get(index);
      try {
        layout =
            layout.addNode(
                node.role(),
                node.host(),
                node.shard(),
                node.isRelay(),
                node.site(),
                ports.get(index));
      } catch (UsageException e) {
        throw addLineNumber(node.lineNumber(), e);
      }
    }
    checkNodeCounts(layout);
    return layout.spreadControllers();
  }

  private static UsageException addLineNumber(int lineNumber, UsageException error) {
    return new UsageException(
        "Host list, line %d: %s", lineNumber, String.valueOf(error.getMessage()));
  }

  private static List<NodeLine> parseNodes(int lineNumber, List<String> fields) {
    if (fields.size() < 2) {
      throw new UsageException("expected ROLE HOST [OPTION=VALUE...]");
    }
    boolean isRelay = fields.getFirst().equals("relay");
    Role role = isRelay ? Role.EDGE : parseRole(fields.getFirst());
    String host = fields.get(1);
    if (!InetAddresses.isInetAddress(host) && !host.matches("[a-z0-9][a-z0-9.-]*")) {
      throw new UsageException("'%s' is neither a host name nor an IP address", host);
    }
    List<String> optionFields = new ArrayList<>(fields.subList(2, fields.size()));
    String site = removeSite(optionFields);
    Map<String, Integer> options = parseOptions(role, optionFields);
    int count = Objects.requireNonNullElse(options.remove("count"), 1);
    int shard =
        Objects.requireNonNullElse(
            options.remove("shard"), role == Role.DATABASE ? SitePlacement.UNASSIGNED_SHARD : 0);
    return Collections.nCopies(
        count, new NodeLine(lineNumber, role, host, shard, isRelay, site, options));
  }

  /** Removes the option {@code site} from {@code fields}, and returns its value. */
  private static @Nullable String removeSite(List<String> fields) {
    List<String> matches = fields.stream().filter(field -> field.matches("site(=.*)?")).toList();
    if (matches.isEmpty()) {
      return null;
    }
    if (matches.size() > 1 || !matches.getFirst().matches("site=[a-z0-9][a-z0-9._-]{0,62}")) {
      throw new UsageException(
          "expected one site=NAME of up to 63 letters, digits, '.', '_' and '-'; got %s", matches);
    }
    fields.removeAll(matches);
    return matches.getFirst().substring("site=".length());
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
            "unknown option '%s'; expected site, count, a database's shard, or a port of %s",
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
