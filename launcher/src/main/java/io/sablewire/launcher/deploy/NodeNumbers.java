package io.sablewire.launcher.deploy;

import com.google.common.collect.Iterables;
import io.sablewire.launcher.node.ClusterLayout;
import io.sablewire.launcher.node.NodeSpec;
import io.sablewire.launcher.node.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Keeps the names of running API, builder and edge nodes when lines of the host list are removed or
 * reordered, so that no added node gets one of them.
 */
final class NodeNumbers {
  private NodeNumbers() {}

  /** Returns the nodes of {@code layout}, with their numbers in {@code existing} or higher ones. */
  static List<NodeSpec> assignNumbers(
      ClusterLayout layout, ClusterLayout existing, Predicate<NodeSpec> isReplaced) {
    List<BiPredicate<NodeSpec, NodeSpec>> matchers =
        List.of(
            (before, after) ->
                before.host().equals(after.host()) && before.ports().equals(after.ports()),
            (before, after) -> before.host().equals(after.host()),
            (before, _) -> isReplaced.test(before));
    Map<NodeSpec, Integer> numbers = new HashMap<>();
    for (Role role : List.of(Role.API, Role.BUILDER, Role.EDGE)) {
      List<NodeSpec> unmatched = new ArrayList<>(existing.findNodes(role));
      int lastNumber = unmatched.stream().mapToInt(NodeSpec::number).max().orElse(0);
      for (BiPredicate<NodeSpec, NodeSpec> matcher : matchers) {
        for (NodeSpec node : layout.findNodes(role)) {
          int index = Iterables.indexOf(unmatched, before -> matcher.test(before, node));
          if (index >= 0 && !numbers.containsKey(node)) {
            numbers.put(node, unmatched.remove(index).number());
          }
        }
      }
      for (NodeSpec node : layout.findNodes(role)) {
        if (!numbers.containsKey(node)) {
          numbers.put(node, ++lastNumber);
        }
      }
    }
    return layout.nodes().stream()
        .map(
            node ->
                new NodeSpec(
                    node.role(),
                    numbers.getOrDefault(node, node.number()),
                    node.host(),
                    node.ports(),
                    node.shard(),
                    node.relay(),
                    node.site()))
        .toList();
  }
}
