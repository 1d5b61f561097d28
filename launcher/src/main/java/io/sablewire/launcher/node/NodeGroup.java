package io.sablewire.launcher.node;

import io.sablewire.runtime.UsageException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;

/** Nodes on this machine that start and stop together. */
public record NodeGroup(List<NodeProcess> processes) {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(10);

  /** An operation on one node. */
  public interface Action {
    void apply(NodeProcess process) throws Exception;
  }

  public static NodeGroup create(ClusterLayout layout, List<NodeSpec> nodes, Path directory) {
    return new NodeGroup(
        nodes.stream()
            .map(node -> new NodeProcess(new NodeContext(layout, node, directory)))
            .toList());
  }

  public NodeGroup selectRoles(Predicate<Role> predicate) {
    return new NodeGroup(
        processes.stream()
            .filter(process -> predicate.test(process.context().node().role()))
            .toList());
  }

  public void startAll(boolean isBootstrap) throws Exception {
    applyInParallel(process -> process.start(isBootstrap));
  }

  public void waitUntilAllReady() throws Exception {
    applyInParallel(
        process -> {
          if (!process.waitUntilReady(READY_TIMEOUT)) {
            throw new UsageException(
                "node=%s is not ready after %s. %s",
                process.getName(), READY_TIMEOUT, process.describeLog());
          }
        });
  }

  /** Stops clients before the servers that they need for a clean shutdown. */
  public void stopAll() throws Exception {
    selectRoles(Role::isApplication).applyInParallel(NodeProcess::stop);
    // The last brokers have no controller quorum, and would wait minutes to hand over leadership.
    selectRoles(role -> role == Role.LOG || role == Role.DATABASE)
        .applyInParallel(
            process -> {
              if (process.context().node().role() == Role.LOG) {
                process.stop(Duration.ofSeconds(5));
              } else {
                process.stop();
              }
            });
    selectRoles(role -> role == Role.COORDINATOR)
        .applyInParallel(process -> process.stop(Duration.ofSeconds(2)));
  }

  /** Kills the nodes, and returns when their ports are free. */
  public void killAll() throws Exception {
    applyInParallel(
        process -> {
          process.sendSignal("KILL");
          process.stop();
          process.waitForFreePorts();
        });
  }

  /** Applies {@code action} to all nodes at once. The first failure interrupts the others. */
  public void applyInParallel(Action action) throws Exception {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      ExecutorCompletionService<NodeProcess> results = new ExecutorCompletionService<>(executor);
      for (NodeProcess process : processes) {
        var _ =
            results.submit(
                () -> {
                  action.apply(process);
                  return process;
                });
      }
      try {
        for (int index = 0; index < processes.size(); index++) {
          results.take().get();
        }
      } catch (ExecutionException e) {
        executor.shutdownNow();
        throw e.getCause() instanceof Exception cause ? cause : e;
      }
    }
  }
}
