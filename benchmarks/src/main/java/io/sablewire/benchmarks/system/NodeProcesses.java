package io.sablewire.benchmarks.system;

import io.sablewire.cli.demo.ClusterController;
import io.sablewire.cli.launch.Role;
import io.sablewire.cli.local.ClusterFile.NodeEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the operating-system processes of a node. */
public final class NodeProcesses {
  private NodeProcesses() {}

  /** Returns all processes of {@code node}, or none if it does not run on this machine. */
  public static List<ProcessHandle> listProcesses(NodeEntry node) {
    List<ProcessHandle> roots = ClusterController.findProcess(node).stream().toList();
    if (node.role() != Role.DATABASE || roots.isEmpty()) {
      return roots;
    }
    // Patroni detaches PostgreSQL, so the server is not among its descendants.
    return Stream.concat(roots.stream(), findPostmaster(node).stream())
        .flatMap(root -> Stream.concat(Stream.of(root), root.descendants()))
        .distinct()
        .toList();
  }

  public static double getCpuSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
  }

  private static Optional<ProcessHandle> findPostmaster(NodeEntry node) {
    try (Stream<String> lines = Files.lines(Path.of(node.dataDirectory(), "postmaster.pid"))) {
      return lines
          .findFirst()
          .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)))
          .filter(
              process -> process.info().commandLine().orElse("").contains(node.dataDirectory()));
    } catch (IOException _) {
      return Optional.empty(); // PostgreSQL is not running.
    }
  }
}
