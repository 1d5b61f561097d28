package io.sablewire.checker.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.checker.client.Clients;
import io.sablewire.checker.client.Cluster.Node;
import io.sablewire.checker.client.Retries;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** Makes a relay lag while it still answers, so that it applies small batches ahead of its log. */
record RelayFaults(LocalNodes nodes, Clients clients) {
  /** Shorter than every failure timeout, so that the relay keeps its parent. */
  private static final Duration STOPPED_TIME = Duration.ofMillis(500);

  private static final Duration RUNNING_TIME = Duration.ofMillis(30);

  /** Returns the edge nodes that have a parent. */
  List<Node> listRelays() throws IOException, InterruptedException {
    JsonNode edges = fetchEdges();
    return nodes.findNodes("edge").stream()
        .filter(node -> findParentName(edges, node).isPresent())
        .toList();
  }

  Node findParent(Node relay) throws IOException, InterruptedException {
    String name =
        Retries.callUntilSuccess(
            () ->
                findParentName(fetchEdges(), relay)
                    .orElseThrow(() -> new IOException("node=" + relay.name() + " has no parent")));
    return nodes.findNodes("edge").stream()
        .filter(node -> node.name().equals(name))
        .findAny()
        .orElseThrow();
  }

  /** Alternates SIGSTOP and SIGCONT on {@code relay} for {@code duration}. */
  void throttleRelay(Node relay, Duration duration) throws IOException, InterruptedException {
    List<ProcessHandle> processes = nodes.listProcesses(relay);
    for (Instant end = Instant.now().plus(duration); Instant.now().isBefore(end); ) {
      LocalNodes.sendSignal("STOP", processes);
      try {
        Thread.sleep(STOPPED_TIME);
      } finally {
        LocalNodes.sendSignal("CONT", processes);
      }
      Thread.sleep(RUNNING_TIME);
    }
  }

  /** Stops {@code relay} while it lags. It flushes the batches that are ahead of its log. */
  void stopThrottledRelay(Node relay) throws IOException, InterruptedException {
    LocalNodes.sendSignal("TERM", nodes.listProcesses(relay));
    nodes.runLocalCommand("stop", relay.name());
  }

  private JsonNode fetchEdges() throws IOException, InterruptedException {
    return Retries.callUntilSuccess(() -> clients.api().fetchCluster()).required("edges");
  }

  private static Optional<String> findParentName(JsonNode edges, Node node) {
    return edges
        .valueStream()
        .filter(edge -> edge.required("name").asText().equals(node.name()))
        .filter(edge -> edge.hasNonNull("parent"))
        .map(edge -> edge.required("parent").asText())
        .findAny();
  }
}
