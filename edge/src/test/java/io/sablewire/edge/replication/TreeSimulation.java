package io.sablewire.edge.replication;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.FrameCache;
import io.sablewire.edge.replica.LogCursor;
import io.sablewire.runtime.Backoff;
import io.sablewire.store.proto.ReplicationRpc.ProbeReply;
import io.sablewire.store.proto.ReplicationRpc.ProbeRequest;
import io.sablewire.store.proto.StoreRpc.Report;
import io.sablewire.store.proto.StoreRpc.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A discrete-event simulation of the relay tree. Each node runs the product's {@link
 * ParentSelector}, {@link ReplicationService}, {@link Subtree} and {@link NodeStatus}. The network,
 * {@link ParentUpstream} and {@link ParentLink} are models, all nodes share one store, and CPU time
 * is free (journal/many-nodes.md). The product's random choices have no seed, so the tree differs
 * between runs. No result depends on the wall clock.
 */
final class TreeSimulation {
  static final int ROOT_COUNT = 3;
  static final int MAX_CHILD_COUNT = 16;

  private static final int[] REGION_ROUND_TRIP_MICROS = {0, 20_000, 80_000, 150_000, 250_000};
  private static final int SITE_ROUND_TRIP_MICROS = 20_000;
  private static final int LOCAL_ROUND_TRIP_MICROS = 300;
  private static final long REPORT_INTERVAL_MICROS = 20_000;
  private static final long HEARTBEAT_MICROS = 100_000;
  private static final long TIMEOUT_MICROS = 600_000_000;
  private static final int URGENT_ROUND_SIZE = 4;
  private static final List<HostAndPort> ROOT_ADDRESSES =
      IntStream.range(0, ROOT_COUNT).mapToObj(TreeSimulation::createAddress).toList();

  private record Event(long dueMicros, long sequence, Runnable action) {}

  final List<Node> nodes = new ArrayList<>();
  long nowMicros;
  long searchCount;
  long refusalCount;
  long moveCount;
  long rootProbeCount;

  /** Whether attached relays search for nearer parents, as they always do in the product. */
  boolean isReviewing;

  private final EdgeStore store;
  private final FrameCache frames;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::dueMicros).thenComparingLong(Event::sequence));
  private long eventCount;
  private int attachedCount;

  /** Sites are assigned to the four regions in turn. Region 0 has only the roots. */
  TreeSimulation(EdgeStore store, FrameCache frames, int siteCount, int relayCount) {
    this.store = store;
    this.frames = frames;
    for (int index = 0; index < ROOT_COUNT; index++) {
      nodes.add(new Node(0, -1));
    }
    for (int index = 0; index < relayCount; index++) {
      int site = index % siteCount;
      nodes.add(new Node(1 + site % (REGION_ROUND_TRIP_MICROS.length - 1), site));
    }
  }

  private static HostAndPort createAddress(int nodeIndex) {
    return HostAndPort.fromParts("relay.example", nodeIndex);
  }

  List<Node> listRoots() {
    return nodes.subList(0, ROOT_COUNT);
  }

  List<Node> listRelays() {
    return nodes.subList(ROOT_COUNT, nodes.size());
  }

  /** Starts the relays evenly within {@code startPeriod}, and runs until each has a parent. */
  void formTree(Duration startPeriod) {
    List<Node> relays = listRelays();
    for (int index = 0; index < relays.size(); index++) {
      Node relay = relays.get(index);
      scheduleEvent(startPeriod.toNanos() / 1000 * index / relays.size(), relay::searchParent);
    }
    while (attachedCount < relays.size()) {
      runNextEvent();
    }
  }

  /** Runs for {@code duration}, and then starts no further review. */
  void finishReviews(Duration duration) {
    scheduleEvent(duration.toNanos() / 1000, () -> isReviewing = false);
    while (isReviewing) {
      runNextEvent();
    }
  }

  /** Runs until no search or report is in flight, and then sends one report up each link. */
  void settleReports() {
    while (!events.isEmpty()) {
      runNextEvent();
    }
    listRelays().stream()
        .sorted(Comparator.comparingInt(Node::getDepth).reversed())
        .forEach(Node::sendReport);
  }

  /** Makes each root remember the relays of the others, as {@link SiteFile} does. */
  void exchangeRootLists() {
    List<Site> relaySites =
        listRoots().stream()
            .flatMap(root -> root.subtree.listSites().stream())
            .filter(site -> site.getIsReachable() && !site.getParent().isEmpty())
            .toList();
    listRoots().forEach(root -> relaySites.forEach(root.subtree::rememberSite));
  }

  private void scheduleEvent(long delayMicros, Runnable action) {
    events.add(new Event(nowMicros + delayMicros, eventCount++, action));
  }

  private void runNextEvent() {
    Event event = events.remove();
    nowMicros = event.dueMicros();
    if (nowMicros > TIMEOUT_MICROS) {
      throw new AssertionError(
          "attachedCount=%d at nowMicros=%d".formatted(attachedCount, nowMicros));
    }
    event.action().run();
  }

  final class Node implements Upstream {
    final int region;
    final int site;
    final EdgeMetrics metrics = new EdgeMetrics(new PrometheusRegistry());
    final NodeStatus status;
    final Subtree subtree;
    final List<Node> children = new ArrayList<>();
    @Nullable Node parent;

    private final ReplicationService service;
    private final ParentSelector selector =
        new ParentSelector(ROOT_ADDRESSES, new KnownPeers(List.of()), this::probeNode);
    private final Backoff retryBackoff = new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1));
    private final Backoff reviewBackoff =
        new Backoff(Duration.ofSeconds(4), Duration.ofMinutes(10));
    private final List<Integer> vacancyRoundTripsMicros = new ArrayList<>();
    private int listingRoundTripMicros;
    private Subtree.@Nullable Child slot;
    private @Nullable Candidate parentCandidate;
    private int detourMicros = Subtree.NO_SLOT;
    private int reviewGeneration;
    private int reviewedPathDelayMicros;
    private boolean isSearching;
    private boolean isReportScheduled;

    private Node(int region, int site) {
      this.region = region;
      this.site = site;
      int index = nodes.size();
      status =
          new NodeStatus(
              "edge-" + index,
              createAddress(index),
              region == 0,
              store,
              new CpuMeter(() -> 0),
              metrics);
      subtree = new Subtree(status, MAX_CHILD_COUNT, metrics);
      service =
          new ReplicationService(status, subtree, new ReportedHeads(status, frames), frames, this);
    }

    int getDepth() {
      return parent == null ? 0 : parent.getDepth() + 1;
    }

    /** Returns the report of a heartbeat, which lists the sites. */
    Report createReport() {
      AtomicReference<Report> report = new AtomicReference<>();
      subtree.addWatcher(report::set).close();
      return requireNonNull(report.get());
    }

    int getRoundTripMicros(Node other) {
      return region != other.region
          ? REGION_ROUND_TRIP_MICROS[Math.max(region, other.region)]
          : site != other.site ? SITE_ROUND_TRIP_MICROS : LOCAL_ROUND_TRIP_MICROS;
    }

    private boolean dependsOn(Node other) {
      return equals(other) || (parent != null && parent.dependsOn(other));
    }

    private CompletableFuture<Candidate> probeNode(
        HostAndPort address, ProbeRequest request, boolean isUrgent) {
      Node target = nodes.get(address.getPort());
      int roundTripMicros = getRoundTripMicros(target);
      if (request.getListsVacancies()) {
        listingRoundTripMicros = Math.max(listingRoundTripMicros, roundTripMicros);
      } else {
        vacancyRoundTripsMicros.add(roundTripMicros);
      }
      rootProbeCount += target.status.isRoot() ? 1 : 0;
      return CompletableFuture.completedFuture(
          new Candidate(address, target.answerProbe(request), roundTripMicros / 2));
    }

    /** The product derives {@code is_degraded} from the wall clock, so it is cleared. */
    ProbeReply answerProbe(ProbeRequest request) {
      return service.createProbeReply(request).toBuilder().setIsDegraded(false).build();
    }

    private boolean needsParent() {
      return slot == null || slot.isDisplaced;
    }

    /** All probes see the tree as it is at the start of the search. */
    private void searchParent() {
      if (isSearching) {
        return;
      }
      isSearching = true;
      searchCount++;
      boolean isUrgent = needsParent();
      listingRoundTripMicros = 0;
      vacancyRoundTripsMicros.clear();
      Candidate best;
      try {
        best =
            selector
                .selectParent(
                    createProbeRequest(),
                    parentCandidate,
                    isUrgent,
                    subtree.listSites().stream()
                        .map(descendant -> HostAndPort.fromString(descendant.getAddress()))
                        .collect(toSet()))
                .best();
      } catch (InterruptedException e) {
        throw new AssertionError(e);
      }
      long subscriptionMicros = best == null ? 0 : 2L * best.linkDelayMicros();
      scheduleEvent(computeSearchMicros(isUrgent) + subscriptionMicros, () -> finishSearch(best));
    }

    ProbeRequest createProbeRequest() {
      return ProbeRequest.newBuilder()
          .setName(status.name)
          .setAddress(status.address.toString())
          .setLogId(store.getLogId())
          .setIsServing(true)
          .build();
    }

    /** A probe takes a round trip each for TCP, TLS and the reply, and one or two timed calls. */
    private long computeSearchMicros(boolean isUrgent) {
      long micros = listingRoundTripMicros;
      for (List<Integer> round :
          Lists.partition(vacancyRoundTripsMicros, isUrgent ? URGENT_ROUND_SIZE : 1)) {
        micros += Collections.max(round);
      }
      return micros * (isUrgent ? 4 : 5);
    }

    private void finishSearch(@Nullable Candidate best) {
      isSearching = false;
      if (best != null) {
        long extraMicros = best.getCostMicros() - status.getPathDelayMicros();
        if (needsParent() || extraMicros < -ParentSelector.MIN_GAIN_MICROS) {
          subscribeToParent(best);
        } else {
          detourMicros = Math.clamp(extraMicros, 0, Subtree.NO_SLOT);
          scheduleReport();
        }
      }
      if (needsParent()) {
        scheduleEvent(retryBackoff.computeNextDelay().toNanos() / 1000, this::searchParent);
      } else {
        retryBackoff.reset();
        scheduleReview();
      }
    }

    private void scheduleReview() {
      int generation = ++reviewGeneration;
      if (isReviewing) {
        scheduleEvent(
            reviewBackoff.computeNextDelay().toNanos() / 1000,
            () -> {
              if (isReviewing && generation == reviewGeneration) {
                searchParent();
              }
            });
      }
    }

    private void subscribeToParent(Candidate best) {
      Node target = nodes.get(best.address().getPort());
      Subtree.Child newSlot = new Subtree.Child(status.name, () -> {});
      if (target.dependsOn(this)
          || !target.subtree.tryAddChild(newSlot, best.reply().getSlotCostMicros())) {
        refusalCount++;
        return;
      }
      if (parent == null) {
        attachedCount++;
      } else {
        moveCount++;
        parent.children.remove(this);
        parent.subtree.removeChild(requireNonNull(slot));
        parent.scheduleReport();
      }
      parent = target;
      parentCandidate = best;
      slot = newSlot;
      detourMicros = Subtree.NO_SLOT;
      target.children.add(this);
      reviewBackoff.reset();
      reviewedPathDelayMicros =
          target.status.getPathDelayMicros() + best.linkDelayMicros() + Candidate.HOP_DELAY_MICROS;
      receiveHeartbeat(target);
      scheduleReport();
      target.children.stream()
          .filter(Node::needsParent)
          .forEach(displaced -> scheduleEvent(HEARTBEAT_MICROS, displaced::searchParent));
    }

    private void receiveHeartbeat(Node source) {
      status.recordParentHeartbeat(
          source.status.createHeartbeat(), getRoundTripMicros(source) / 2, Duration.ZERO);
      if (status.getPathDelayMicros()
          > reviewedPathDelayMicros + 2 * ParentSelector.MIN_GAIN_MICROS) {
        reviewedPathDelayMicros = status.getPathDelayMicros();
        reviewBackoff.reset();
        scheduleReview();
      }
      children.forEach(child -> child.receiveHeartbeat(this));
    }

    private void scheduleReport() {
      if (parent != null && !isReportScheduled) {
        isReportScheduled = true;
        scheduleEvent(
            REPORT_INTERVAL_MICROS + getRoundTripMicros(parent) / 2,
            () -> {
              isReportScheduled = false;
              sendReport();
              requireNonNull(parent).scheduleReport();
            });
      }
    }

    private void sendReport() {
      requireNonNull(parent)
          .subtree
          .recordReport(requireNonNull(slot), createReport(), detourMicros);
    }

    @Override
    public List<HostAndPort> listRootAddresses() {
      return ROOT_ADDRESSES;
    }

    @Override
    public Poll poll(LogCursor cursor) {
      throw new UnsupportedOperationException("The simulation has no frames");
    }

    @Override
    public CompletableFuture<Long> appendBarrier() {
      throw new UnsupportedOperationException("The simulation has no log");
    }

    @Override
    public void close() {}
  }
}
