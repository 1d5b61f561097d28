package io.sablewire.edge.replication;

import static java.util.Comparator.comparing;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.sablewire.store.proto.ReplicationRpc.ProbeReply.Vacancy;
import io.sablewire.store.proto.ReplicationRpc.ProbeRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the parent with the lowest delay from a root. The configured nodes and the roots list their
 * descendants that have a free slot. Those whose delay is like this node's own are probed first,
 * because they are likely to be near it. Thread-safe.
 */
final class ParentSelector {
  static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

  /** A move must gain this much, so that measurement noise moves no node. */
  static final int MIN_GAIN_MICROS = 8000;

  private static final long MIN_ROUND_GRACE_NANOS = Duration.ofMillis(250).toNanos();

  /** Known peers may be anywhere, and the farthest may be the only one with the newest frames. */
  private static final long PEER_ROUND_GRACE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int URGENT_ROUND_SIZE = 4;
  private static final int MAX_VACANCY_PROBES = 16;
  private static final int FALLBACK_COUNT = 4;

  /** A search ends at a candidate within this delay of the direct path from a root. */
  private static final int ACCEPTED_DETOUR_MICROS = 20_000;

  /** Spreads nodes that search at once over the vacancies. */
  private static final int JITTER_MICROS = 10_000;

  private static final Comparator<Candidate> PREFERENCE =
      comparing((Candidate candidate) -> !candidate.reply().getHasFrames())
          .thenComparing(candidate -> candidate.reply().getIsDegraded())
          .thenComparingLong(
              candidate ->
                  candidate.reply().getIsDegraded() ? -candidate.reply().getReceivedPosition() : 0)
          .thenComparingLong(Candidate::getCostMicros);

  /** Ends a search in which a node reports that another node has the caller's name. */
  static final class NameConflictException extends RuntimeException {
    NameConflictException(String name, String address) {
      super(
          "The node at address=%s already has name=%s: give this node another --name"
              .formatted(address, name));
    }
  }

  interface Prober {
    CompletableFuture<Candidate> probeNode(
        HostAndPort address, ProbeRequest request, boolean isUrgent);
  }

  /**
   * The outcome of a search.
   *
   * @param best the preferred available node other than the parent. If it lacks the frames, it is
   *     the source for a checkpoint
   * @param parent the parent as it was probed again, in a search that is not urgent
   */
  record Selection(@Nullable Candidate best, @Nullable Candidate parent) {}

  private final List<HostAndPort> seeds;
  private final KnownPeers knownPeers;
  private final Prober prober;
  private volatile List<HostAndPort> rootAddresses = List.of();
  // The best candidates of the last search. Trying them first avoids round trips to the roots.
  private volatile List<HostAndPort> fallbackAddresses = List.of();

  ParentSelector(List<HostAndPort> seeds, KnownPeers knownPeers, Prober prober) {
    this.knownPeers = knownPeers;
    this.seeds = List.copyOf(seeds);
    this.prober = prober;
  }

  List<HostAndPort> listRootAddresses() {
    return rootAddresses;
  }

  List<HostAndPort> listFallbackAddresses() {
    return fallbackAddresses;
  }

  /**
   * Searches for a parent.
   *
   * @param parent the current parent, or the one that has just failed
   * @param isUrgent whether to probe in parallel and take the first ideal candidate
   * @param descendants the addresses of this node and its descendants
   */
  Selection selectParent(
      ProbeRequest request,
      @Nullable Candidate parent,
      boolean isUrgent,
      Set<HostAndPort> descendants)
      throws InterruptedException {
    return new Search(request, parent, isUrgent, descendants).run();
  }

  private final class Search {
    private final ProbeRequest request;
    private final @Nullable HostAndPort parentAddress;
    private final String parentName;
    private final boolean isUrgent;
    private final Set<HostAndPort> visited;
    private final List<Candidate> replies = new ArrayList<>();

    Search(
        ProbeRequest request,
        @Nullable Candidate parent,
        boolean isUrgent,
        Set<HostAndPort> descendants) {
      this.request = request;
      this.isUrgent = isUrgent;
      parentAddress = parent == null ? null : parent.address();
      parentName = parent == null ? "" : parent.reply().getName();
      visited = new HashSet<>(descendants);
    }

    Selection run() throws InterruptedException {
      ProbeRequest listingRequest = request.toBuilder().setListsVacancies(true).build();
      if (isUrgent) {
        // A fallback may be a root, and no node is probed twice.
        probeRound(fallbackAddresses, listingRequest);
      }
      if (!isFinished()) {
        probeRound(seeds, listingRequest);
      }
      if (!isFinished()) {
        probeRound(rootAddresses, listingRequest);
      }
      if (request.getAcceptsRootless()
          && replies.stream().allMatch(candidate -> candidate.reply().getIsDegraded())) {
        probeRound(knownPeers.listPeers(), listingRequest, PEER_ROUND_GRACE_NANOS);
      }
      if (!isUrgent && parentAddress != null) {
        probeRound(List.of(parentAddress), request);
      }
      // Each probe costs both nodes a TLS handshake, which delays their frames.
      for (List<HostAndPort> round :
          Lists.partition(listVacancies(), isUrgent ? URGENT_ROUND_SIZE : 1)) {
        if (isFinished() || hasNearCandidates()) {
          break;
        }
        probeRound(round, request);
      }
      return createSelection();
    }

    /**
     * A descendant of a failed parent may not have noticed the failure yet, and of the nodes that
     * displace a child at once, all but one are refused.
     */
    private boolean isSafe(Candidate candidate) {
      return candidate.isIdeal()
          && !candidate.dependsOn(parentName)
          && candidate.reply().getSlotCostMicros() == 0;
    }

    private boolean isFinished() {
      return isUrgent && listAvailable().stream().anyMatch(this::isSafe);
    }

    /** Returns whether enough near relays have replied to fill the list of fallbacks. */
    private boolean hasNearCandidates() {
      long maxDelayMicros = getDirectDelayMicros() + ACCEPTED_DETOUR_MICROS;
      List<Candidate> near =
          listAvailable().stream()
              .filter(candidate -> candidate.linkDelayMicros() <= ACCEPTED_DETOUR_MICROS)
              .filter(candidate -> candidate.getCostMicros() <= maxDelayMicros)
              .filter(candidate -> !candidate.reply().getIsDegraded())
              .filter(candidate -> candidate.reply().getHasFrames() || candidate.isLeaf())
              .toList();
      return near.stream().filter(candidate -> !candidate.dependsOn(parentName)).count() >= 2
          || near.size() >= FALLBACK_COUNT;
    }

    private long getDirectDelayMicros() {
      return replies.stream().mapToLong(Candidate::getPathDelayMicros).min().orElse(0);
    }

    private List<HostAndPort> listVacancies() {
      long directDelayMicros = getDirectDelayMicros();
      Map<HostAndPort, Long> distances = new HashMap<>();
      for (Candidate candidate : replies) {
        for (Vacancy vacancy : candidate.reply().getVacanciesList()) {
          distances.put(
              HostAndPort.fromString(vacancy.getAddress()),
              Math.abs(vacancy.getPathDelayMicros() - directDelayMicros)
                  + ThreadLocalRandom.current().nextInt(JITTER_MICROS));
        }
      }
      distances.keySet().removeAll(visited);
      return distances.entrySet().stream()
          .sorted(Map.Entry.comparingByValue())
          .limit(MAX_VACANCY_PROBES)
          .map(Map.Entry::getKey)
          .toList();
    }

    /** A node without a later frame has stalled if another no longer retains the next frame. */
    private List<Candidate> listAvailable() {
      List<Candidate> available =
          replies.stream()
              .filter(candidate -> candidate.isAvailable() && !isParent(candidate))
              .toList();
      boolean isBeyondRetention =
          available.stream().anyMatch(candidate -> !candidate.reply().getHasFrames());
      return available.stream()
          .filter(candidate -> !isBeyondRetention || !candidate.reply().getHasNoLaterFrame())
          .sorted(PREFERENCE)
          .toList();
    }

    private boolean isParent(Candidate candidate) {
      return candidate.address().equals(parentAddress);
    }

    private Selection createSelection() {
      List<Candidate> available = listAvailable();
      if (!isUrgent) {
        fallbackAddresses = selectFallbacks(available);
      }
      Optional<Candidate> best =
          isFinished()
              ? available.stream().filter(this::isSafe).findFirst()
              : available.stream().findFirst();
      if (best.isPresent() && !best.get().reply().getHasFrames()) {
        // A degraded node may have a full disk, on which it cannot create a checkpoint.
        List<Candidate> healthy =
            available.stream().filter(node -> !node.reply().getIsDegraded()).toList();
        best = selectCheckpointSource(healthy.isEmpty() ? available : healthy);
        // The source will have the frames after its checkpoint.
        fallbackAddresses = best.map(Candidate::address).stream().toList();
      }
      return new Selection(
          best.orElse(null), replies.stream().filter(this::isParent).findAny().orElse(null));
    }

    /**
     * Prefers nodes that do not depend on the parent. If none of those has a slot, it includes the
     * parent's ancestors: one of them will have the parent's slot.
     */
    private List<HostAndPort> selectFallbacks(List<Candidate> available) {
      List<Candidate> fallbacks = new ArrayList<>(available);
      if (available.stream().allMatch(candidate -> candidate.dependsOn(parentName))) {
        replies.stream().filter(this::isAncestorOfParent).forEach(fallbacks::add);
      }
      return fallbacks.stream()
          .sorted(comparing(candidate -> candidate.dependsOn(parentName)))
          .limit(FALLBACK_COUNT)
          .map(Candidate::address)
          .toList();
    }

    private boolean isAncestorOfParent(Candidate candidate) {
      return !isParent(candidate)
          && replies.stream()
              .anyMatch(node -> isParent(node) && node.dependsOn(candidate.reply().getName()));
    }

    /**
     * Chooses at random among the nearest nodes with the fewest children. The margin is wide,
     * because a process that has just started measures delays imprecisely.
     */
    private static Optional<Candidate> selectCheckpointSource(List<Candidate> available) {
      int lowestDelayMicros =
          available.stream().mapToInt(Candidate::linkDelayMicros).min().orElse(0);
      List<Candidate> nearest = new ArrayList<>(available);
      nearest.removeIf(node -> node.linkDelayMicros() > lowestDelayMicros + ACCEPTED_DETOUR_MICROS);
      Collections.shuffle(nearest);
      return nearest.stream().min(Comparator.comparingInt(node -> node.reply().getChildCount()));
    }

    private void probeRound(List<HostAndPort> addresses, ProbeRequest roundRequest)
        throws InterruptedException {
      probeRound(addresses, roundRequest, MIN_ROUND_GRACE_NANOS);
    }

    private void probeRound(
        List<HostAndPort> addresses, ProbeRequest roundRequest, long minGraceNanos)
        throws InterruptedException {
      List<HostAndPort> unvisited = addresses.stream().filter(visited::add).toList();
      BlockingQueue<Optional<Candidate>> results = new ArrayBlockingQueue<>(unvisited.size() + 1);
      long startNanos = System.nanoTime();
      for (HostAndPort address : unvisited) {
        var _ =
            prober
                .probeNode(address, roundRequest, isUrgent)
                .whenComplete((candidate, _) -> results.add(Optional.ofNullable(candidate)));
      }
      long deadlineNanos = startNanos + PROBE_TIMEOUT.toNanos();
      for (int i = 0; i < unvisited.size() && !isFinished(); i++) {
        Optional<Candidate> result =
            results.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        if (result == null) {
          return;
        }
        if (result.isPresent()) {
          addReply(result.get());
          // A frozen node must not delay the search by a whole probe timeout.
          long nowNanos = System.nanoTime();
          deadlineNanos =
              Math.min(deadlineNanos, nowNanos + Math.max(minGraceNanos, nowNanos - startNanos));
        }
      }
    }

    private void addReply(Candidate candidate) {
      if (!candidate.reply().getConflictingAddress().isEmpty()) {
        throw new NameConflictException(
            request.getName(), candidate.reply().getConflictingAddress());
      }
      if (candidate.reply().getIsEligible()) {
        replies.add(candidate);
        // The roots are known anyway. A vacancy is likely to be far from this node's own failures.
        if (candidate.reply().getPathCount() > 1) {
          knownPeers.addPeer(candidate.address().toString());
        }
        candidate.reply().getVacanciesList().stream()
            .filter(vacancy -> !vacancy.getAddress().equals(request.getAddress()))
            .limit(2)
            .forEach(vacancy -> knownPeers.addPeer(vacancy.getAddress()));
      }
      if (candidate.reply().getRootAddressesCount() > 0) {
        rootAddresses =
            candidate.reply().getRootAddressesList().stream().map(HostAndPort::fromString).toList();
      }
    }
  }
}
