package io.sablewire.edge.transfer;

import static io.sablewire.edge.transfer.SimulatedMachine.RECEIVING_CORE;
import static io.sablewire.edge.transfer.SimulatedMachine.SENDING_CORE;
import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.sablewire.edge.transfer.SimulatedNetwork.Connection;
import io.sablewire.store.image.ImageManifest;
import io.sablewire.store.proto.TransferRpc.ExchangeReply;
import io.sablewire.store.proto.TransferRpc.ExchangeRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An edge node that downloads with the product's {@link Swarm}. Its sender is a model of {@link
 * ChunkServer}, and its peer lists are those of the relay tree.
 */
final class SimulatedNode implements Topology, PeerCall.Connector {
  private static final ByteString ZEROS = ByteString.copyFrom(new byte[ImageManifest.CHUNK_BYTES]);
  private static final long HEARTBEAT_NANOS = Duration.ofMillis(50).toNanos();
  private static final long OFFER_POLL_NANOS = Duration.ofMillis(20).toNanos();
  private static final long ANNOUNCEMENT_NANOS = Duration.ofMillis(100).toNanos();
  private static final Duration LAGGING_THRESHOLD = Duration.ofMillis(100);
  private static final int HOP_DELAY_MICROS = 5000;
  private static final int MAX_LISTED_SITES = 24;

  final int region;
  final int site;
  final @Nullable SimulatedNode parent;
  final List<SimulatedNode> children = new ArrayList<>();
  final Pieces pieces;
  final List<Long> frameDelaysNanos = new ArrayList<>();
  @Nullable Swarm swarm;
  long completionNanos = -1;
  long sentBytes;
  long bytesFromOtherRegions;
  long bytesFromOtherSites;

  private final SwarmSimulation simulation;
  private final SimulatedNetwork network;
  private final SimulatedMachine machine;
  private final HostAndPort address;
  private final UploadPacer pacer;
  private final int pathDelayMicros;
  private final List<Call> servedCalls = new ArrayList<>();
  private Duration frameDelay = Duration.ZERO;
  private boolean isSending;
  private long minServedBytes;

  SimulatedNode(
      SwarmSimulation simulation,
      int region,
      int site,
      @Nullable SimulatedNode parent,
      SimulatedMachine.Hardware hardware,
      long uploadBytesPerSecond) {
    this.simulation = simulation;
    this.region = region;
    this.site = site;
    this.parent = parent;
    pacer = new UploadPacer(uploadBytesPerSecond, 0);
    network = simulation.network;
    machine = new SimulatedMachine(hardware, network.random.nextLong());
    address = HostAndPort.fromParts("node", simulation.nodes.size());
    pathDelayMicros =
        parent == null
            ? 0
            : parent.pathDelayMicros + (int) (getRoundTripNanos(parent) / 2000) + HOP_DELAY_MICROS;
    pieces =
        new Pieces(simulation.file) {
          @Override
          boolean tryAddPiece(int piece, ByteString bytes) {
            markVerified(piece);
            return true;
          }

          @Override
          boolean isCheckpoint() {
            return false;
          }
        };
  }

  private long getRoundTripNanos(SimulatedNode other) {
    return simulation.getRoundTripNanos(region, site, other.region, other.site);
  }

  /** Starts the node's timers. Its download begins when the log's announcement arrives. */
  void startNode() {
    sendAnnouncements();
    if (parent != null) {
      requestHeartbeat(
          parent, network.new Connection(parent.machine, machine, getRoundTripNanos(parent)));
    }
    if (pieces.isComplete()) {
      completionNanos = 0;
      return;
    }
    network.scheduleEvent(
        1000L * pathDelayMicros + network.random.nextLong(Duration.ofMillis(300).toNanos()),
        () -> {
          swarm = new Swarm(pieces, this, this, network, network.random);
          runTimers(swarm);
        });
  }

  private void runTimers(Swarm running) {
    long nowNanos = network.read();
    network.scheduleEvent(
        machine.processMessage(RECEIVING_CORE, nowNanos, 0),
        () -> {
          if (!pieces.isComplete()) {
            running.runTimers(nowNanos);
            network.scheduleEvent(
                nowNanos + Swarm.TIMER_INTERVAL.toNanos(), () -> runTimers(running));
          }
        });
  }

  /** A heartbeat waits for both links and both hosts, but not for the transfers' CPU time. */
  private void requestHeartbeat(SimulatedNode source, Connection connection) {
    long sendNanos = source.machine.waitForCore(RECEIVING_CORE, network.read());
    Runnable receive =
        () -> {
          long delayNanos = network.read() - sendNanos - getRoundTripNanos(source) / 2;
          frameDelay = Duration.ofNanos(delayNanos);
          frameDelaysNanos.add(delayNanos);
        };
    network.scheduleEvent(
        source.machine.waitForCore(SENDING_CORE, sendNanos),
        () -> {
          connection.sendMessage(
              0,
              () ->
                  network.scheduleEvent(
                      machine.waitForCore(RECEIVING_CORE, network.read()), receive));
          network.scheduleEvent(
              sendNanos + HEARTBEAT_NANOS, () -> requestHeartbeat(source, connection));
        });
  }

  private void sendAnnouncements() {
    for (Call call : servedCalls) {
      if (call.isSubscribed
          && call.requests.isEmpty()
          && network.read() - call.announcementNanos >= ANNOUNCEMENT_NANOS
          && call.hasNewOffers()) {
        var _ = sendReply(call, ExchangeReply.newBuilder());
      }
    }
    network.scheduleEvent(network.read() + OFFER_POLL_NANOS, this::sendAnnouncements);
  }

  private void serveNextRequest() {
    Call next = null;
    for (Call call : servedCalls) {
      call.servedBytes = Math.max(call.servedBytes, minServedBytes);
      if (!call.requests.isEmpty() && (next == null || call.servedBytes < next.servedBytes)) {
        next = call;
      }
    }
    isSending = next != null;
    if (next == null) {
      return;
    }
    Call call = next;
    ExchangeRequest request = call.requests.remove();
    ExchangeReply.Builder reply = ExchangeReply.newBuilder();
    int length = request.getLength();
    if (call.isSubscribed) {
      reply.setSlice(ZEROS.substring(0, length));
    } else {
      reply.setIsRoot(isRoot());
      listPeerAddresses(request.getSubscription().getPathDelayMicros())
          .forEach(peer -> reply.addPeerAddresses(peer.toString()));
    }
    minServedBytes = call.servedBytes;
    call.servedBytes += length;
    boolean isLagging = frameDelay.compareTo(LAGGING_THRESHOLD) > 0;
    Duration wait =
        length == 0 ? Duration.ZERO : pacer.reserveBytes(length, isLagging, network.read());
    network.scheduleEvent(
        network.read() + wait.toNanos(),
        () -> {
          call.isSubscribed = true;
          network.scheduleEvent(sendReply(call, reply), this::serveNextRequest);
        });
  }

  /** Returns when the sender is free again. */
  private long sendReply(Call call, ExchangeReply.Builder builder) {
    call.announcementNanos = network.read();
    if (call.hasNewOffers() && pieces.isComplete()) {
      builder.setHasAllChunks(true);
      call.announcedCount = pieces.chunkCount;
    } else if (call.hasNewOffers()) {
      builder.addAllNewChunks(pieces.listChunksAfter(call.announcedCount));
      call.announcedCount += builder.getNewChunksCount();
    }
    ExchangeReply reply = builder.build();
    int length = reply.getSlice().size();
    sentBytes += length;
    long sendNanos = machine.processMessage(SENDING_CORE, network.read(), length);
    network.scheduleEvent(
        sendNanos,
        () -> call.replyPath.sendMessage(length, () -> call.caller.receiveReply(call, reply)));
    return sendNanos;
  }

  private void receiveReply(Call call, ExchangeReply reply) {
    int length = reply.getSlice().size();
    bytesFromOtherRegions += call.server.region == region ? 0 : length;
    bytesFromOtherSites += call.server.site == site ? 0 : length;
    network.scheduleEvent(
        machine.processMessage(RECEIVING_CORE, network.read(), length),
        () -> handleReply(call, reply));
  }

  private void handleReply(Call call, ExchangeReply reply) {
    if (pieces.isComplete()) {
      return;
    }
    try {
      requireNonNull(swarm).handleReply(call, reply);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (pieces.isComplete()) {
      completionNanos = network.read();
      simulation.completeCount++;
      swarm.cancelCalls();
    }
  }

  @Override
  public PeerCall openCall(HostAndPort peer) {
    return new Call(this, simulation.nodes.get(peer.getPort()));
  }

  @Override
  public void discardConnection(HostAndPort peer) {}

  private static final class Call implements PeerCall {
    /** TCP and TLS each take a round trip, and the latter as much CPU time as this many bytes. */
    private static final int HANDSHAKE_BYTES = 500_000;

    final SimulatedNode caller;
    final SimulatedNode server;
    final Connection requestPath;
    final Connection replyPath;
    final Deque<ExchangeRequest> requests = new ArrayDeque<>();
    boolean isSubscribed;
    boolean isCancelled;
    long servedBytes;
    int announcedCount;
    long announcementNanos;

    Call(SimulatedNode caller, SimulatedNode server) {
      this.caller = caller;
      this.server = server;
      long roundTripNanos = caller.getRoundTripNanos(server);
      requestPath = caller.network.new Connection(caller.machine, server.machine, roundTripNanos);
      replyPath = caller.network.new Connection(server.machine, caller.machine, roundTripNanos);
    }

    boolean hasNewOffers() {
      return server.pieces.getVerifiedFraction()
          > (double) announcedCount / server.pieces.chunkCount;
    }

    @Override
    public HostAndPort getAddress() {
      return server.address;
    }

    @Override
    public void sendRequest(ExchangeRequest request) {
      Runnable send = () -> requestPath.sendMessage(0, () -> receiveRequest(request));
      if (request.hasSubscription()) {
        long nowNanos = caller.network.read();
        long handshakeNanos =
            Math.max(
                caller.machine.processMessage(RECEIVING_CORE, nowNanos, HANDSHAKE_BYTES),
                server.machine.processMessage(SENDING_CORE, nowNanos, HANDSHAKE_BYTES));
        caller.network.scheduleEvent(handshakeNanos + 2 * caller.getRoundTripNanos(server), send);
      } else {
        send.run();
      }
    }

    private void receiveRequest(ExchangeRequest request) {
      if (isCancelled) {
        return;
      }
      if (request.hasSubscription()) {
        server.servedCalls.add(this);
      }
      requests.add(request);
      if (!server.isSending) {
        server.serveNextRequest();
      }
    }

    @Override
    public void cancelCall() {
      requestPath.sendMessage(
          0,
          () -> {
            isCancelled = true;
            server.servedCalls.remove(this);
          });
    }
  }

  @Override
  public HostAndPort getAddress() {
    return address;
  }

  @Override
  public boolean isRoot() {
    return parent == null;
  }

  @Override
  public int getPathDelayMicros() {
    return pathDelayMicros;
  }

  @Override
  public Duration getFrameDelay() {
    return frameDelay;
  }

  @Override
  public List<HostAndPort> listUpstreamAddresses() {
    return parent != null
        ? List.of(parent.address)
        : listRootAddresses().stream().filter(root -> !root.equals(address)).toList();
  }

  private List<HostAndPort> listRootAddresses() {
    return simulation.listRoots().stream().map(SimulatedNode::getAddress).toList();
  }

  @Override
  public List<HostAndPort> listPeerAddresses(int callerDelayMicros) {
    Map<String, Integer> delayMicrosByAddress = new LinkedHashMap<>();
    addSubtree(delayMicrosByAddress);
    Set<HostAndPort> addresses = new LinkedHashSet<>();
    Topology.selectSimilarPeers(
            delayMicrosByAddress, callerDelayMicros, MAX_LISTED_SITES, network.random)
        .forEach(peer -> addresses.add(HostAndPort.fromString(peer)));
    addresses.addAll(listUpstreamAddresses());
    addresses.addAll(listRootAddresses());
    return List.copyOf(addresses);
  }

  private void addSubtree(Map<String, Integer> delayMicrosByAddress) {
    for (SimulatedNode child : children) {
      delayMicrosByAddress.put(child.address.toString(), child.pathDelayMicros);
      child.addSubtree(delayMicrosByAddress);
    }
  }
}
