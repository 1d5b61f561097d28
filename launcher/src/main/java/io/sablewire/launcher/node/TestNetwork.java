package io.sablewire.launcher.node;

import java.util.List;

/**
 * The private network of {@code scripts/test-network.sh}. Within it each node of a local cluster
 * has its own address and network namespace, so that tests can drop the packets between nodes.
 */
public final class TestNetwork {
  private TestNetwork() {}

  /** Returns whether this process runs within a test network. */
  public static boolean isActive() {
    return System.getenv("SABLEWIRE_TEST_NETWORK") != null;
  }

  /** Returns the host of the next node that is added to a local cluster. */
  public static String selectHost(ClusterLayout layout) {
    int index = layout.nodes().size();
    return isActive()
        ? "127.1.%d.%d".formatted(index / 250, index % 250 + 1)
        : ClusterLayout.LOOPBACK_HOST;
  }

  public static List<String> createCommand(String... arguments) {
    return Commands.concatenate(
        List.of(Installation.getHome().resolve("scripts/test-network.sh").toString()),
        List.of(arguments));
  }

  /** Returns the prefix that runs a command on the host of {@code node}. */
  static List<String> createHostPrefix(NodeSpec node) {
    return isActive() ? createCommand("exec", node.host()) : List.of();
  }
}
