package io.sablewire.edge.transfer;

import com.google.common.net.HostAndPort;
import io.sablewire.runtime.Timeouts;
import io.sablewire.store.format.FormatException;
import io.sablewire.store.proto.TransferRpc.ExchangeReply;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the missing pieces of one file from several peers at once, on the calling thread. The
 * upstream nodes are always among the peers, which connects every node to the roots. They name the
 * other candidates (journal/image-distribution.md).
 */
final class Download {
  private static final Logger LOG = LoggerFactory.getLogger(Download.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(20);

  /** Each new peer costs both nodes a TLS handshake. */
  private static final Duration CONNECT_INTERVAL = Duration.ofMillis(100);

  /** After this time without a slice, any node may become a peer, and peers are rotated. */
  private static final Duration STALL_TIMEOUT = Timeouts.scaleMillis(1000);

  private static final Duration PROGRESS_TIMEOUT = Timeouts.scaleMillis(10_000);
  private static final Duration FAILURE_RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration REPLACED_RETRY_DELAY = Duration.ofSeconds(5);
  private static final Duration WRONG_BYTES_RETRY_DELAY = Duration.ofSeconds(30);
  private static final int MAX_PEERS = 10;
  private static final int MAX_CANDIDATES = 1024;

  /** Far peers and roots are replaced until this many sessions have been opened. */
  private static final int MAX_SEARCH_SESSIONS = 24;

  /** A smaller file comes from the upstream nodes alone, unless they stall. */
  private static final int MIN_SWARM_CHUNKS = 8;

  private final PartialFile partial;
  private final Topology topology;
  private final PeerChannels channels;
  private final IntConsumer receivedBytesListener;
  private final PieceSelector selector;
  // Flow control bounds the events of each session.
  private final BlockingQueue<PeerSession.Event> events = new LinkedBlockingQueue<>();
  // The oldest is first.
  private final Map<HostAndPort, PeerSession> sessions = new LinkedHashMap<>();
  // When each known node may be connected next. The least recently dropped is first.
  private final Map<HostAndPort, Long> retryNanos = new LinkedHashMap<>();
  private final List<PeerSession> rejectedSessions = new ArrayList<>();
  private int openedSessionCount;
  private long progressNanos = System.nanoTime();
  private long nextConnectNanos = progressNanos;
  private String lastFailure = "none";

  Download(
      PartialFile partial,
      Topology topology,
      PeerChannels channels,
      IntConsumer receivedBytesListener) {
    this.partial = partial;
    this.topology = topology;
    this.channels = channels;
    this.receivedBytesListener = receivedBytesListener;
    selector = new PieceSelector(partial, sessions.values());
  }

  /**
   * Completes the file.
   *
   * @throws NoSourceException if no peer sends a missing piece for {@link #PROGRESS_TIMEOUT}, or
   *     {@code isCancelled} becomes true
   */
  void fetchPieces(BooleanSupplier isCancelled) throws IOException, InterruptedException {
    try {
      while (!partial.isComplete()) {
        if (isCancelled.getAsBoolean()
            || System.nanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
          throw new NoSourceException(
              "None of peerCount=%d has sent a missing chunk; the last failure was: %s"
                  .formatted(retryNanos.size(), lastFailure));
        }
        maintainSessions();
        List<PeerSession.Event> batch = new ArrayList<>();
        Optional.ofNullable(events.poll(POLL_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS))
            .ifPresent(batch::add);
        long drainNanos = System.nanoTime();
        events.drainTo(batch);
        for (PeerSession.Event event : batch) {
          handleEvent(event);
        }
        for (PeerSession session : List.copyOf(sessions.values())) {
          // A slow write of this node is no timeout of a peer.
          if (session.hasTimedOut(drainNanos)) {
            failSession(session, "timeout");
          } else {
            requestSlices(session);
          }
        }
      }
    } finally {
      sessions.values().forEach(PeerSession::cancelCall);
      rejectedSessions.forEach(PeerSession::cancelCall);
    }
  }

  private void requestSlices(PeerSession session) {
    session.requestSlices(() -> selector.selectPiece(session));
  }

  private void handleEvent(PeerSession.Event event) throws IOException {
    PeerSession session = event.session();
    ExchangeReply reply = event.reply();
    if (!session.equals(sessions.get(session.address))) {
      rejectedSessions.removeIf(rejected -> reply == null && rejected.equals(session));
      return;
    }
    if (reply == null) {
      failSession(session, event.status().getCode() + ": " + event.status().getDescription());
      return;
    }
    receivedBytesListener.accept(reply.getSlice().size());
    PeerSession.ReceivedPiece piece;
    try {
      piece = session.handleReply(reply, topology.getFrameDelay());
      // The nodes of the tree do not have a checkpoint.
      if (!partial.output.isCheckpoint()) {
        reply.getPeerAddressesList().forEach(peer -> addCandidate(HostAndPort.fromString(peer)));
      }
    } catch (FormatException | IllegalArgumentException e) {
      rejectSession(session, String.valueOf(e.getMessage()));
      return;
    }
    if (piece != null
        && partial.needsPiece(piece.index())
        && !partial.tryAddPiece(piece.index(), piece.bytes().asReadOnlyByteBuffer())) {
      rejectSession(session, "pieceIndex=%d does not match its hash".formatted(piece.index()));
    } else {
      requestSlices(session);
    }
    // Checking an earlier download's chunks can take longer than the timeout.
    progressNanos = reply.getSlice().isEmpty() ? progressNanos : System.nanoTime();
  }

  private void addCandidate(HostAndPort address) {
    if (retryNanos.size() < MAX_CANDIDATES
        && address.hasPort()
        && !address.equals(topology.getAddress())) {
      retryNanos.putIfAbsent(address, System.nanoTime());
    }
  }

  private void maintainSessions() {
    if (System.nanoTime() - nextConnectNanos < 0) {
      return;
    }
    nextConnectNanos = System.nanoTime() + CONNECT_INTERVAL.toNanos();
    List<HostAndPort> upstream = topology.listUpstreamAddresses();
    upstream.forEach(this::addCandidate);
    topology.pollNewPeers().forEach(this::addCandidate);
    upstream.stream().filter(this::canConnect).forEach(this::openSession);
    boolean isStalled = System.nanoTime() - progressNanos > STALL_TIMEOUT.toNanos();
    if (isStalled) {
      topology.listPeerAddresses(topology.getPathDelayMicros()).forEach(this::addCandidate);
    } else if (topology.isRoot() || partial.chunkCount < MIN_SWARM_CHUNKS) {
      return;
    }
    Optional<HostAndPort> candidate =
        retryNanos.keySet().stream().filter(this::canConnect).findFirst();
    if (candidate.isPresent()
        && (sessions.size() < MAX_PEERS || tryDropWorstSession(upstream, isStalled))) {
      openSession(candidate.get());
    }
  }

  private boolean canConnect(HostAndPort address) {
    Long dueNanos = retryNanos.get(address);
    return dueNanos != null && System.nanoTime() - dueNanos >= 0 && !sessions.containsKey(address);
  }

  private boolean tryDropWorstSession(List<HostAndPort> upstream, boolean isStalled) {
    List<PeerSession> optional =
        sessions.values().stream()
            .filter(session -> session.window.isMeasured() && !upstream.contains(session.address))
            .toList();
    Optional<PeerSession> worst =
        isStalled
            ? optional.stream().filter(session -> session.requestedPieces.isEmpty()).findFirst()
            : optional.stream()
                .filter(_ -> openedSessionCount < MAX_SEARCH_SESSIONS)
                .filter(session -> selector.computeCost(session) > 0)
                .max(Comparator.comparingLong(session -> session.window.getBaseRoundTripNanos()));
    worst.ifPresent(
        session -> {
          removeSession(session, REPLACED_RETRY_DELAY);
          session.cancelCall();
        });
    return worst.isPresent();
  }

  private void openSession(HostAndPort address) {
    openedSessionCount++;
    sessions.put(
        address,
        new PeerSession(
            address, channels.getChannel(address), partial, topology.getPathDelayMicros(), events));
  }

  private void failSession(PeerSession session, String reason) {
    lastFailure = "address=%s: %s".formatted(session.address, reason);
    LOG.debug("Leaving the peer at {}", lastFailure);
    removeSession(session, FAILURE_RETRY_DELAY);
    session.cancelCall();
    channels.discardChannel(session.address);
  }

  /** The peer ends the call. A cancellation could discard the report. */
  private void rejectSession(PeerSession session, String reason) {
    lastFailure = "address=%s: %s".formatted(session.address, reason);
    LOG.warn("Wrong data for hash={} from the peer at {}", partial.file.hash(), lastFailure);
    removeSession(session, WRONG_BYTES_RETRY_DELAY);
    session.reportWrongBytes();
    rejectedSessions.add(session);
  }

  private void removeSession(PeerSession session, Duration retryDelay) {
    sessions.remove(session.address);
    retryNanos.remove(session.address);
    retryNanos.put(session.address, System.nanoTime() + retryDelay.toNanos());
  }

  /** The download has ended without a source. Its pieces remain valid. */
  static final class NoSourceException extends IOException {
    NoSourceException(String message) {
      super(message);
    }
  }
}
