package io.sablewire.edge.transfer;

import com.google.common.base.Ticker;
import com.google.common.net.HostAndPort;
import io.sablewire.runtime.Timeouts;
import io.sablewire.store.format.FormatException;
import io.sablewire.store.proto.TransferRpc.ExchangeReply;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which peers a download has, and what it requests from them. The upstream nodes are always
 * among the peers, which connects every node to the roots. They name the other candidates
 * (journal/distribution-tail.md). It has no thread and no socket. Not thread-safe.
 */
final class Swarm {
  /** {@link #runTimers} is due this often. */
  static final Duration TIMER_INTERVAL = Duration.ofMillis(20);

  private static final Logger LOG = LoggerFactory.getLogger(Swarm.class);

  /** Each new peer costs both nodes a TLS handshake. */
  private static final Duration CONNECT_INTERVAL = Duration.ofMillis(100);

  /** The peer that has sent least is replaced this often, so no node depends on a few slow ones. */
  private static final Duration ROTATION_INTERVAL = Duration.ofSeconds(1);

  /** After this time without a slice, any node may become a peer, and idle peers are replaced. */
  private static final Duration STALL_TIMEOUT = Timeouts.scaleMillis(1000);

  private static final Duration FAILURE_RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration REPLACED_RETRY_DELAY = Duration.ofSeconds(5);
  private static final Duration WRONG_BYTES_RETRY_DELAY = Duration.ofSeconds(30);
  private static final int MAX_PEERS = 10;
  private static final int MAX_CANDIDATES = 1024;

  /** Far peers and roots are replaced until this many sessions have been opened. */
  private static final int MAX_SEARCH_SESSIONS = 24;

  /** A smaller file comes from the upstream nodes alone, unless they stall. */
  private static final int MIN_SWARM_CHUNKS = 8;

  final DownloadStatistics statistics = new DownloadStatistics();

  private final Pieces partial;
  private final Topology topology;
  private final PeerCall.Connector connector;
  private final Ticker clock;
  private final RandomGenerator random;
  private final PieceSelector selector;
  // The oldest is first.
  private final Map<HostAndPort, PeerSession> sessions = new LinkedHashMap<>();
  // When each known node may be connected next. The least recently dropped is first.
  private final Map<HostAndPort, Long> retryNanos = new LinkedHashMap<>();
  private final Set<PeerCall> rejectedCalls = new LinkedHashSet<>();
  private long progressNanos;
  private long nextConnectNanos;
  private long timerNanos;
  private long rotationNanos;
  private String lastFailure = "none";

  Swarm(
      Pieces partial,
      Topology topology,
      PeerCall.Connector connector,
      Ticker clock,
      RandomGenerator random) {
    this.partial = partial;
    this.topology = topology;
    this.connector = connector;
    this.clock = clock;
    this.random = random;
    selector = new PieceSelector(partial, sessions.values(), clock, random);
    progressNanos = clock.read();
    nextConnectNanos = progressNanos;
    timerNanos = progressNanos;
    rotationNanos = progressNanos;
  }

  /**
   * Replaces peers, and requests overdue pieces again. Every reply that arrived before {@code
   * handledNanos} has been handled, so that a slow write of this node is no timeout of a peer.
   */
  void runTimers(long handledNanos) {
    recordWait();
    maintainSessions();
    for (PeerSession session : List.copyOf(sessions.values())) {
      if (session.hasTimedOut(handledNanos)) {
        failSession(session, "timeout");
      } else {
        requestSlices(session);
      }
    }
  }

  private void recordWait() {
    long elapsedNanos = clock.read() - timerNanos;
    timerNanos += elapsedNanos;
    long busyCount = sessions.values().stream().filter(session -> !session.isIdle).count();
    long busyNanos = elapsedNanos * busyCount / Math.max(1, sessions.size());
    statistics.offerWaitNanos += elapsedNanos - busyNanos;
    if (topology.getFrameDelay().compareTo(RequestWindow.TARGET_DELAY) > 0) {
      statistics.frameDelayNanos += busyNanos;
    } else {
      statistics.windowWaitNanos += busyNanos;
    }
  }

  Duration getTimeSinceProgress() {
    return Duration.ofNanos(clock.read() - progressNanos);
  }

  String describeStall() {
    return "None of peerCount=%d has sent a missing chunk; the last failure was: %s"
        .formatted(retryNanos.size(), lastFailure);
  }

  void cancelCalls() {
    sessions.values().forEach(session -> session.call.cancelCall());
    rejectedCalls.forEach(PeerCall::cancelCall);
  }

  private void requestSlices(PeerSession session) {
    session.requestSlices(() -> selector.selectPiece(session));
  }

  private @Nullable PeerSession findSession(PeerCall call) {
    PeerSession session = sessions.get(call.getAddress());
    return session != null && session.call.equals(call) ? session : null;
  }

  void handleEnd(PeerCall call, String reason) {
    rejectedCalls.remove(call);
    PeerSession session = findSession(call);
    if (session != null) {
      failSession(session, reason);
    }
  }

  void handleReply(PeerCall call, ExchangeReply reply) throws IOException {
    PeerSession session = findSession(call);
    if (session == null) {
      statistics.duplicateBytes += reply.getSlice().size();
      return;
    }
    PeerSession.ReceivedPiece piece;
    try {
      piece = session.handleReply(reply, topology.getFrameDelay());
      // The nodes of the tree do not have a checkpoint.
      if (!partial.isCheckpoint()) {
        reply.getPeerAddressesList().forEach(peer -> addCandidate(HostAndPort.fromString(peer)));
      }
    } catch (FormatException | IllegalArgumentException e) {
      rejectSession(session, String.valueOf(e.getMessage()));
      return;
    }
    if (piece != null && !tryStorePiece(piece)) {
      rejectSession(session, "pieceIndex=%d does not match its hash".formatted(piece.index()));
    } else {
      requestSlices(session);
    }
    if (!reply.getSlice().isEmpty()) {
      statistics.sliceCount++;
      statistics.bytesByCost[selector.computeCost(session)] += reply.getSlice().size();
      // Read last: checking an earlier download's chunks can take longer than the timeout.
      progressNanos = clock.read();
    }
  }

  private boolean tryStorePiece(PeerSession.ReceivedPiece piece) throws IOException {
    if (!partial.needsPiece(piece.index())) {
      statistics.duplicateBytes += piece.bytes().size();
      return true;
    }
    long startNanos = clock.read();
    boolean isIntact = partial.tryAddPiece(piece.index(), piece.bytes());
    statistics.storeNanos += clock.read() - startNanos;
    return isIntact;
  }

  private void addCandidate(HostAndPort address) {
    if (retryNanos.size() < MAX_CANDIDATES
        && address.hasPort()
        && !address.equals(topology.getAddress())) {
      retryNanos.putIfAbsent(address, clock.read());
    }
  }

  private void maintainSessions() {
    if (clock.read() - nextConnectNanos < 0) {
      return;
    }
    nextConnectNanos = clock.read() + CONNECT_INTERVAL.toNanos();
    List<HostAndPort> upstream = topology.listUpstreamAddresses();
    upstream.forEach(this::addCandidate);
    topology.pollNewPeers().forEach(this::addCandidate);
    upstream.stream().filter(this::canConnect).forEach(this::openSession);
    boolean isStalled = clock.read() - progressNanos > STALL_TIMEOUT.toNanos();
    if (isStalled) {
      topology.listPeerAddresses(topology.getPathDelayMicros()).forEach(this::addCandidate);
    } else if (topology.isRoot() || partial.chunkCount < MIN_SWARM_CHUNKS) {
      return;
    }
    List<HostAndPort> candidates = retryNanos.keySet().stream().filter(this::canConnect).toList();
    if (!candidates.isEmpty()
        && (sessions.size() < MAX_PEERS || tryDropSession(upstream, isStalled))) {
      // In order, a relay's descendants would only find each other, and all depend on that relay.
      // A stalled download does go in order, to try every node.
      openSession(candidates.get(isStalled ? 0 : random.nextInt(candidates.size())));
    }
  }

  private boolean canConnect(HostAndPort address) {
    Long dueNanos = retryNanos.get(address);
    return dueNanos != null && clock.read() - dueNanos >= 0 && !sessions.containsKey(address);
  }

  private boolean tryDropSession(List<HostAndPort> upstream, boolean isStalled) {
    List<PeerSession> optional =
        sessions.values().stream()
            .filter(session -> session.window.isMeasured() && !upstream.contains(session.address))
            .toList();
    Optional<PeerSession> worst =
        isStalled
            ? optional.stream().filter(session -> session.requestedPieces.isEmpty()).findFirst()
            : selectLeastUsefulSession(optional).or(() -> selectFarthestSession(optional));
    worst.ifPresent(
        session -> {
          removeSession(session, REPLACED_RETRY_DELAY);
          session.call.cancelCall();
        });
    return worst.isPresent();
  }

  private Optional<PeerSession> selectLeastUsefulSession(List<PeerSession> optional) {
    if (clock.read() - rotationNanos < ROTATION_INTERVAL.toNanos()) {
      return Optional.empty();
    }
    rotationNanos = clock.read();
    sessions.values().forEach(session -> session.recentBytes /= 2);
    return optional.stream()
        .filter(PeerSession::isRampedUp)
        .min(Comparator.comparingLong(session -> session.recentBytes));
  }

  private Optional<PeerSession> selectFarthestSession(List<PeerSession> optional) {
    return optional.stream()
        .filter(_ -> statistics.openedSessionCount < MAX_SEARCH_SESSIONS)
        .filter(session -> selector.computeCost(session) > 0)
        .max(Comparator.comparingLong(session -> session.window.getBaseRoundTripNanos()));
  }

  private void openSession(HostAndPort address) {
    statistics.openedSessionCount++;
    sessions.put(
        address,
        new PeerSession(
            connector.openCall(address), partial, topology.getPathDelayMicros(), clock));
  }

  private void failSession(PeerSession session, String reason) {
    lastFailure = "address=%s: %s".formatted(session.address, reason);
    LOG.debug("Leaving the peer at {}", lastFailure);
    removeSession(session, FAILURE_RETRY_DELAY);
    session.call.cancelCall();
    connector.discardConnection(session.address);
    statistics.failedSessionCount++;
  }

  /** The peer ends the call. A cancellation could discard the report. */
  private void rejectSession(PeerSession session, String reason) {
    lastFailure = "address=%s: %s".formatted(session.address, reason);
    LOG.warn("Wrong data for hash={} from the peer at {}", partial.file.hash(), lastFailure);
    removeSession(session, WRONG_BYTES_RETRY_DELAY);
    session.reportWrongBytes();
    rejectedCalls.add(session.call);
  }

  private void removeSession(PeerSession session, Duration retryDelay) {
    sessions.remove(session.address);
    retryNanos.remove(session.address);
    retryNanos.put(session.address, clock.read() + retryDelay.toNanos());
  }
}
