package io.sablewire.launcher.node;

import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The hosts that had a node's name before its present one, oldest first. A node without data takes
 * its name only from one of them, so a replaced machine cannot take it from its successor.
 */
public record FormerHosts(List<String> hosts) {
  public static final String FILE_NAME = "former-hosts";

  public static FormerHosts readFile(Path file) throws IOException {
    return new FormerHosts(Files.exists(file) ? Files.readAllLines(file) : List.of());
  }

  static FormerHosts readForNode(NodeContext context) throws IOException {
    return readFile(context.resolveFile(FILE_NAME));
  }

  /** A name can return to a former host, so only this number orders the machines that had it. */
  int getGeneration() {
    return hosts.size();
  }

  /** Throws if {@code storedGeneration} is that of a later machine than this one. */
  void refuseLaterGeneration(NodeSpec node, int storedGeneration) {
    if (storedGeneration > getGeneration()) {
      throw new UsageException(
          "node=%s was replaced by a machine with generation=%d; this one has generation=%d",
          node.name(), storedGeneration, getGeneration());
    }
  }

  public FormerHosts addHost(String host) {
    List<String> next = new ArrayList<>(hosts);
    next.add(host);
    return new FormerHosts(next);
  }

  public void writeFile(Path file) throws IOException {
    if (!hosts.isEmpty()) {
      PrivateFiles.write(file, String.join("\n", hosts) + "\n");
    }
  }
}
