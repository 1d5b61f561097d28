package io.sablewire.checker.faults;

import static io.sablewire.checker.workload.OperationGenerator.pickElement;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import io.sablewire.checker.client.Clients;
import io.sablewire.checker.client.Cluster.Node;
import io.sablewire.checker.client.LogClient;
import io.sablewire.checker.client.Retries;
import io.sablewire.checker.history.Event.Fault;
import io.sablewire.checker.history.History;
import io.sablewire.checker.history.Promise;
import io.sablewire.checker.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Injects one fault at a time, and waits for recovery before the next. */
public final class FaultInjector {
  private static final Duration INTERVAL = Duration.ofSeconds(2);
  private static final Duration MAX_LEADER_LOCK_TTL = Duration.ofSeconds(6);

  private record Target(FaultKind kind, String role, @Nullable ImportStep step) {
    String formatLabel() {
      return Ascii.toLowerCase(kind + " " + role + (step == null ? "" : " at " + step));
    }
  }

  private final LocalNodes nodes;
  private final Clients clients;
  private final DataFaults dataFaults;
  private final RelayFaults relayFaults;
  private final NetworkFaults networkFaults;
  private final PartitionMoves partitionMoves;
  private final ImportFaults importFaults;
  private final SplittableRandom random;
  private final PrintWriter output;

  public FaultInjector(
      LocalNodes nodes, Clients clients, Workload.Giant giant, long seed, PrintWriter output) {
    this.nodes = nodes;
    this.clients = clients;
    this.output = output;
    dataFaults = new DataFaults(clients);
    relayFaults = new RelayFaults(nodes, clients);
    random = new SplittableRandom(seed);
    networkFaults = new NetworkFaults(clients.cluster(), random, output);
    partitionMoves = new PartitionMoves(nodes, clients, random, output);
    importFaults = new ImportFaults(nodes, clients, random, giant.domain(), giant.zoneId());
  }

  /**
   * Injects each combination of kind, role and step once, in random order, before it repeats any.
   */
  public void injectFaults(
      Collection<FaultKind> kinds,
      Collection<String> roles,
      Collection<ImportStep> steps,
      Duration duration,
      int minFaultCount)
      throws IOException, InterruptedException {
    List<Target> targets = new ArrayList<>();
    for (FaultKind kind : kinds) {
      for (String role : kind.roles) {
        if (roles.contains(role)
            && (kind != FaultKind.PARTITION_MOVE || clients.database().urls().size() > 1)
            && listCandidates(kind, role).size() >= getMinNodeCount(kind, role)) {
          if (kind.listImportSteps().isEmpty()) {
            targets.add(new Target(kind, role, null));
          }
          kind.listImportSteps().stream()
              .filter(steps::contains)
              .forEach(step -> targets.add(new Target(kind, role, step)));
        }
      }
    }
    if (targets.isEmpty()) {
      throw new IllegalArgumentException(
          "None of faults=%s applies to roles=%s in this cluster".formatted(kinds, roles));
    }
    Instant deadline = Instant.now().plus(duration);
    Thread.sleep(INTERVAL);
    for (int index = 0; index < minFaultCount || Instant.now().isBefore(deadline); index++) {
      if (index % targets.size() == 0) {
        Collections.shuffle(targets, random);
      }
      Target target = targets.get(index % targets.size());
      try {
        if (target.step() == null) {
          injectAndRecover(target);
        } else {
          injectAtStep(target, target.step());
        }
      } catch (IOException | SQLException | ExecutionException e) {
        clients.history().appendViolation(Promise.RECOVERY, target + ": " + e);
        output.printf("%s no recovery from %s: %s%n", Instant.now(), target, e);
        return;
      }
      Thread.sleep(INTERVAL);
    }
  }

  /** A node's data can be destroyed only while other nodes have it. */
  private static int getMinNodeCount(FaultKind kind, String role) {
    return switch (kind) {
      case EMPTY_DISK, OLD_DISK, LAGGING_STANDBY, STALE_PRIMARY -> 3;
      case ORIGIN_LOSS -> 2;
      case RETENTION -> role.equals("edge") ? 3 : 1;
      default -> 1;
    };
  }

  private List<Node> listCandidates(FaultKind kind, String role)
      throws IOException, InterruptedException {
    if (kind.needsRelay()) {
      return relayFaults.listRelays();
    }
    List<Node> candidates = new ArrayList<>(nodes.findNodes(role));
    if (role.equals("edge") && (kind == FaultKind.IMPORT_KILL || kind == FaultKind.IMPORT_PAUSE)) {
      candidates.removeAll(relayFaults.listRelays());
    }
    candidates.removeIf(node -> kind.needsSites() && node.site() == null);
    return candidates;
  }

  private void injectAtStep(Target target, ImportStep step)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    List<Node> candidates =
        importFaults.listInvolvedNodes(listCandidates(target.kind(), target.role()));
    Duration downtime = Duration.ofSeconds(random.nextInt(4, 10));
    boolean hitsAllNodes =
        (target.kind() == FaultKind.IMAGE_LOSS || target.kind() == FaultKind.IMAGE_BLOCK)
            && random.nextBoolean();
    ImportFaults.Job job = importFaults.waitForStep(step);
    List<Node> victims =
        hitsAllNodes ? candidates : List.of(importFaults.selectNode(candidates, job));
    String names = victims.stream().map(Node::name).collect(joining(" "));
    output.printf("%s %s: %s, jobId=%d%n", Instant.now(), target.formatLabel(), names, job.id());
    long start = History.readClock();
    try {
      switch (target.kind()) {
        case IMPORT_KILL, IMPORT_RELAY_KILL -> restartKilledNode(victims.getFirst(), downtime);
        case IMPORT_PAUSE, IMPORT_RELAY_PAUSE -> pauseNodes(victims, downtime, () -> true);
        case IMPORT_CANCEL -> importFaults.cancelJob(job);
        case IMAGE_DELETION -> ImportFaults.deleteImages(victims.getFirst());
        case IMAGE_BLOCK -> ImportFaults.blockImages(victims, downtime.multipliedBy(3));
        case IMAGE_LOSS -> {
          nodes.killNodes(victims);
          for (Node node : victims) {
            ImportFaults.deleteImages(node);
          }
          nodes.runLocalCommand("up");
        }
        default -> throw new IllegalArgumentException("target=" + target + " has no step");
      }
      nodes.waitUntilReady();
    } finally {
      clients
          .history()
          .appendEvent(new Fault(target.formatLabel(), names, start, History.readClock()));
    }
  }

  private void restartKilledNode(Node node, Duration downtime)
      throws IOException, InterruptedException {
    nodes.killNodes(List.of(node));
    Thread.sleep(random.nextBoolean() ? downtime : Duration.ZERO);
    nodes.startNode(node);
  }

  private void injectAndRecover(Target target)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    List<Node> candidates = listCandidates(target.kind(), target.role());
    List<String> primaries = target.role().equals("database") ? nodes.listPrimaries() : List.of();
    boolean isPrimary =
        !primaries.isEmpty() && (random.nextInt(3) > 0 || target.kind() == FaultKind.STALE_PRIMARY);
    Node node =
        pickElement(
            random,
            candidates.stream()
                .filter(
                    other ->
                        candidates.size() == 1 || primaries.contains(other.name()) == isPrimary)
                .toList());
    Duration downtime = Duration.ofSeconds(random.nextInt(4, 10));
    String kind =
        target.kind().needsSites()
            ? Ascii.toLowerCase(target.kind() + (isPrimary ? " of a primary" : " of a standby"))
            : target.formatLabel();
    output.printf("%s %s: %s%s%n", Instant.now(), kind, node.name(), isPrimary ? " (primary)" : "");
    long start = History.readClock();
    try {
      injectFault(target, node, downtime);
      nodes.waitUntilReady();
    } finally {
      clients.history().appendEvent(new Fault(kind, node.name(), start, History.readClock()));
    }
    if (target.kind().needsSites()) {
      checkOtherPrimaries(primaries, node);
    }
  }

  /** Neither the loss of a site nor its return may replace a primary in another site. */
  private void checkOtherPrimaries(List<String> before, Node lostNode)
      throws IOException, InterruptedException {
    List<String> replaced = new ArrayList<>(before);
    replaced.removeAll(nodes.listPrimaries());
    listSiteNodes(lostNode).forEach(node -> replaced.remove(node.name()));
    if (!replaced.isEmpty()) {
      clients
          .history()
          .appendViolation(
              Promise.NO_FALSE_FAILOVER,
              "the loss of site=%s replaced primaries=%s".formatted(lostNode.site(), replaced));
    }
  }

  private List<Node> listSiteNodes(Node member) {
    return clients.cluster().nodes().stream()
        .filter(node -> Objects.equals(node.site(), member.site()))
        .toList();
  }

  private void injectSiteFault(FaultKind kind, List<Node> siteNodes, Duration downtime)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    siteNodes.forEach(node -> clients.lostNodeNames().add(node.name()));
    try {
      if (kind == FaultKind.SITE_KILL) {
        nodes.killNodes(siteNodes);
        Thread.sleep(downtime);
        nodes.runLocalCommand("up");
      } else if (kind == FaultKind.SITE_PAUSE) {
        pauseNodes(siteNodes, downtime, () -> true);
      } else {
        networkFaults.cutOffSite(siteNodes, kind == FaultKind.SITE_ONE_WAY_PARTITION, downtime);
      }
    } finally {
      clients.lostNodeNames().clear();
    }
  }

  private void injectFault(Target target, Node node, Duration downtime)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    Path dataDirectory = Path.of(node.dataDirectory());
    if (target.kind().needsRelay() && target.kind() != FaultKind.ORIGIN_LOSS) {
      relayFaults.throttleRelay(node, downtime);
    }
    switch (target.kind()) {
      case KILL, RELAY_KILL -> restartKilledNode(node, downtime);
      case PAUSE -> pauseNodes(List.of(node), downtime, () -> true);
      case BLACKHOLE, PARTITION, ONE_WAY_PARTITION, PARTIAL_PARTITION ->
          networkFaults.cutOffNode(target.kind(), node, downtime);
      case SITE_KILL, SITE_PAUSE, SITE_PARTITION, SITE_ONE_WAY_PARTITION ->
          // Longer than the limit of 5 s, so that the site's return cannot hide a late failover.
          injectSiteFault(target.kind(), listSiteNodes(node), downtime.plusSeconds(6));
      case EMPTY_DISK -> {
        nodes.killNodes(List.of(node));
        LocalNodes.deleteDirectory(dataDirectory);
        nodes.startNode(node);
      }
      case OLD_DISK -> {
        pauseNodes(List.of(node), Duration.ofMillis(100), () -> copyDisk(node));
        restoreOldDisk(node, downtime);
      }
      case RELAY_OLD_DISK -> {
        relayFaults.stopThrottledRelay(node);
        copyDisk(node);
        nodes.startNode(node);
        restoreOldDisk(node, downtime);
      }
      case RELAY_PARENT_LOSS -> {
        Node parent = relayFaults.findParent(node);
        nodes.killNodes(List.of(parent));
        relayFaults.throttleRelay(node, downtime);
        nodes.startNode(parent);
      }
      case ORIGIN_LOSS -> restartRelaysWithoutOrigin(node, downtime);
      case KILL_ROLE -> {
        nodes.killNodes(nodes.findNodes(target.role()));
        nodes.runLocalCommand("up");
      }
      case ROLLING_RESTART -> {
        for (Node member : nodes.findNodes(target.role())) {
          nodes.runLocalCommand("stop", member.name());
          nodes.startNode(member);
          nodes.waitUntilReady();
        }
      }
      case LAGGING_STANDBY -> dataFaults.pauseReplay(random, downtime);
      case STALE_PRIMARY -> {
        pauseNodes(List.of(node), downtime, () -> killPeersAfterFailover(node));
        Thread.sleep(INTERVAL);
        for (Node peer : listPeers(node)) {
          nodes.startNode(peer);
        }
      }
      case PARTITION_MOVE -> partitionMoves.moveRandomRange();
      case RETENTION -> expireLog(node, downtime);
      case UNREADABLE_EVENT -> dataFaults.publishUnreadableEvents(random);
      case FAILING_BUILD -> dataFaults.failBuilds(downtime);
      default -> throw new IllegalArgumentException("target=" + target + " needs a step");
    }
  }

  private void restartRelaysWithoutOrigin(Node oldDiskRelay, Duration downtime)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    List<Node> relays = relayFaults.listRelays();
    List<String> relayNames = relays.stream().map(Node::name).toList();
    pauseNodes(List.of(oldDiskRelay), Duration.ofMillis(100), () -> copyDisk(oldDiskRelay));
    Thread.sleep(INTERVAL);
    nodes.killNodes(
        clients.cluster().nodes().stream()
            .filter(node -> !relayNames.contains(node.name()))
            .toList());
    // Meanwhile the relays exchange the frames that only some have.
    Thread.sleep(downtime);
    for (Node relay : relays) {
      nodes.killNodes(List.of(relay));
      if (relay.name().equals(oldDiskRelay.name())) {
        replaceDiskByCopy(relay);
      }
      nodes.startNode(relay);
    }
    nodes.runLocalCommand("up");
  }

  /** Runs {@code action} at the end of the pause. */
  private void pauseNodes(List<Node> targets, Duration downtime, Retries.Call<Boolean> action)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    List<ProcessHandle> processes = new ArrayList<>();
    for (Node node : targets) {
      processes.addAll(nodes.listProcesses(node));
    }
    LocalNodes.sendSignal("STOP", processes);
    try {
      Thread.sleep(downtime);
      action.call();
    } finally {
      LocalNodes.sendSignal("CONT", processes);
    }
  }

  private List<Node> listPeers(Node node) throws IOException {
    return nodes.findNodes(node.role()).stream()
        .filter(
            peer -> !peer.name().equals(node.name()) && Objects.equals(peer.shard(), node.shard()))
        .toList();
  }

  /** Lets the successor of {@code oldPrimary} commit, and returns after its lock has expired. */
  private boolean killPeersAfterFailover(Node oldPrimary) throws IOException, InterruptedException {
    List<Node> peers = listPeers(oldPrimary);
    List<String> peerNames = peers.stream().map(Node::name).toList();
    Retries.waitUntil(
        "a primary among nodes=" + peerNames,
        Retries.RECOVERY_TIMEOUT,
        () -> !Collections.disjoint(nodes.listPrimaries(), peerNames));
    Thread.sleep(INTERVAL);
    nodes.killNodes(peers);
    Thread.sleep(MAX_LEADER_LOCK_TTL.plus(INTERVAL));
    return true;
  }

  private static Path resolveCopy(Node node) {
    return Path.of(node.dataDirectory()).resolveSibling("data.old");
  }

  private static boolean copyDisk(Node node) throws IOException, InterruptedException {
    LocalNodes.copyDirectory(Path.of(node.dataDirectory()), resolveCopy(node));
    return true;
  }

  /** Waits for {@code age}, and restarts {@code node} with the copy of its disk. */
  private void restoreOldDisk(Node node, Duration age) throws IOException, InterruptedException {
    Thread.sleep(age);
    nodes.waitUntilReady();
    nodes.killNodes(List.of(node));
    replaceDiskByCopy(node);
    nodes.startNode(node);
  }

  private static void replaceDiskByCopy(Node node) throws IOException {
    Path dataDirectory = Path.of(node.dataDirectory());
    LocalNodes.deleteDirectory(dataDirectory);
    Files.move(resolveCopy(node), dataDirectory);
  }

  private void expireLog(Node node, Duration downtime)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    boolean isEdge = node.role().equals("edge");
    pauseNodes(
        isEdge ? List.of(node) : nodes.findNodes("builder"),
        downtime,
        () -> {
          clients
              .log()
              .deleteRecords(isEdge ? LogClient.EDGE_TOPIC : LogClient.CHANGE_TOPIC, INTERVAL);
          return true;
        });
  }
}
