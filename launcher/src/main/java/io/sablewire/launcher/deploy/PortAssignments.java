package io.sablewire.launcher.deploy;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import io.sablewire.launcher.deploy.HostList.NodeLine;
import io.sablewire.launcher.node.ClusterLayout;
import io.sablewire.launcher.node.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;

/** Keeps the ports of running nodes when other lines of their host are added or removed. */
final class PortAssignments {
  /** Lists each {@code HOST PORT} that an option has set. */
  private static final String OPTIONS_FILE = "port-options";

  private final ClusterLayout previous;
  private final Set<String> previousOptions = new HashSet<>();
  private final List<String> options = new ArrayList<>();

  PortAssignments(ClusterLayout previous) {
    this.previous = previous;
  }

  /** Earlier releases wrote no file, but left no gap between a host's default ports. */
  void readOptions(Path directory) throws IOException {
    if (Files.exists(directory.resolve(OPTIONS_FILE))) {
      previousOptions.addAll(Files.readAllLines(directory.resolve(OPTIONS_FILE)));
      return;
    }
    SetMultimap<String, Integer> ports = listPreviousPorts();
    ports.forEach(
        (host, port) -> {
          if (port < previous.basePort() || port > findFreePort(ports.get(host))) {
            previousOptions.add(formatOption(host, port));
          }
        });
  }

  void writeOptions(Path directory) throws IOException {
    Files.write(directory.resolve(OPTIONS_FILE), options);
  }

  /** Returns the ports of each line's node. On a new host, those are only the line's options. */
  List<Map<String, Integer>> assignPorts(List<NodeLine> lines) {
    Map<Integer, NodeSpec> matches = matchNodes(lines);
    SetMultimap<String, Integer> usedPorts = listPreviousPorts();
    Set<String> knownHosts = Set.copyOf(usedPorts.keySet());
    for (NodeLine line : lines) {
      usedPorts.putAll(line.host(), line.ports().values());
      line.ports().values().forEach(port -> options.add(formatOption(line.host(), port)));
    }
    List<Map<String, Integer>> assignments = new ArrayList<>();
    for (NodeLine line : lines) {
      NodeSpec match = matches.get(assignments.size());
      Map<String, Integer> ports =
          match == null ? new HashMap<>(line.ports()) : mergePorts(match, line);
      for (String name : line.role().getPortNames()) {
        if (knownHosts.contains(line.host()) && !ports.containsKey(name)) {
          ports.put(name, findFreePort(usedPorts.get(line.host())));
          usedPorts.putAll(line.host(), ports.values());
        }
      }
      assignments.add(ports);
    }
    return assignments;
  }

  /** Maps line indexes to previous nodes. Unchanged lines choose first. */
  private Map<Integer, NodeSpec> matchNodes(List<NodeLine> lines) {
    List<BiPredicate<NodeSpec, NodeLine>> matchers =
        List.of((node, line) -> mergePorts(node, line).equals(node.ports()), (_, _) -> true);
    Map<Integer, NodeSpec> matches = new HashMap<>();
    for (BiPredicate<NodeSpec, NodeLine> matcher : matchers) {
      for (int index = 0; index < lines.size(); index++) {
        NodeLine line = lines.get(index);
        for (NodeSpec node : previous.findNodes(line.role())) {
          if (node.host().equals(line.host())
              && node.shard() == line.shard()
              && node.relay() == line.isRelay()
              && matcher.test(node, line)
              && !matches.containsValue(node)) {
            matches.putIfAbsent(index, node);
          }
        }
      }
    }
    return matches;
  }

  /** Returns the default ports of {@code node}, overridden by the options of {@code line}. */
  private Map<String, Integer> mergePorts(NodeSpec node, NodeLine line) {
    Map<String, Integer> ports =
        new HashMap<>(
            Maps.filterValues(
                node.ports(), port -> !previousOptions.contains(formatOption(node.host(), port))));
    ports.putAll(line.ports());
    return ports;
  }

  private SetMultimap<String, Integer> listPreviousPorts() {
    SetMultimap<String, Integer> ports = HashMultimap.create();
    previous.nodes().forEach(node -> ports.putAll(node.host(), node.ports().values()));
    return ports;
  }

  private int findFreePort(Set<Integer> usedPorts) {
    int port = previous.basePort();
    while (usedPorts.contains(port)) {
      port++;
    }
    return port;
  }

  private static String formatOption(String host, int port) {
    return host + " " + port;
  }
}
