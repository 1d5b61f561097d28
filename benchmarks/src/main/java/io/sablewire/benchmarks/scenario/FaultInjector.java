package io.sablewire.benchmarks.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.system.NodeProcesses;
import io.sablewire.benchmarks.system.SablewireTarget;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import io.sablewire.launcher.node.Commands;
import io.sablewire.launcher.node.Role;
import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Kills or pauses one node of a local cluster and brings it back. */
final class FaultInjector {
  private final BenchRun run;
  private final SablewireTarget sablewire;
  private final SeededZone zone;

  /** A role selects the node that is responsible for {@code zone}. */
  FaultInjector(BenchRun run, SeededZone zone) {
    this.run = run;
    this.sablewire = run.getSablewire();
    this.zone = zone;
  }

  /** Returns the window in which the node was down, once it is ready again. */
  Window injectFault(String victim, Duration duration) throws IOException, InterruptedException {
    NodeEntry node = selectNode(victim);
    List<Long> pids = NodeProcesses.listProcesses(node).stream().map(ProcessHandle::pid).toList();
    if (pids.isEmpty()) {
      throw new UsageException("Victim node=%s is not running on this machine", node.name());
    }
    boolean isPause = run.options.pausesVictims;
    long startNanos = run.markEvent(node.name() + (isPause ? " paused" : " killed"));
    Commands.sendSignal(isPause ? "STOP" : "KILL", pids);
    try {
      Thread.sleep(duration);
      return Window.since(startNanos);
    } finally {
      if (isPause) {
        Commands.sendSignal("CONT", pids);
      } else {
        sablewire.getController().runLocal("start", node.name());
      }
      run.markEvent(node.name() + " running");
    }
  }

  private NodeEntry selectNode(String victim) throws IOException {
    ClusterFile cluster = sablewire.getController().readClusterFile();
    return switch (victim) {
      case "api" -> cluster.findNodes(Role.API).getFirst();
      case "edge" -> cluster.findNodes(Role.EDGE).getFirst();
      case "builder" -> cluster.findNode(readStatus().required("builder").asText());
      case "log" -> cluster.findNode(readStatus().required("log_leader").asText());
      case "database" ->
          cluster.findNode(readStatus().requiredAt("/database_primaries/0").asText());
      default -> cluster.findNode(victim);
    };
  }

  private JsonNode readStatus() throws IOException {
    return new ObjectMapper()
        .readTree(
            sablewire
                .getController()
                .runLocal("status", "--json", "--zone", sablewire.getZoneId(zone)));
  }
}
