package io.sablewire.edge.replication;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.grpc.stub.StreamObserver;
import io.sablewire.edge.replica.FrameCache;
import io.sablewire.edge.rpc.Calls;
import io.sablewire.edge.rpc.ServerStream;
import io.sablewire.store.ClusterMonitor;
import io.sablewire.store.proto.ReplicationGrpc.ReplicationImplBase;
import io.sablewire.store.proto.ReplicationRpc.BarrierReply;
import io.sablewire.store.proto.ReplicationRpc.BarrierRequest;
import io.sablewire.store.proto.ReplicationRpc.ChildMessage;
import io.sablewire.store.proto.ReplicationRpc.FramesReply;
import io.sablewire.store.proto.ReplicationRpc.FramesRequest;
import io.sablewire.store.proto.ReplicationRpc.Heartbeat;
import io.sablewire.store.proto.ReplicationRpc.ParentMessage;
import io.sablewire.store.proto.ReplicationRpc.ProbeReply;
import io.sablewire.store.proto.ReplicationRpc.ProbeReply.Vacancy;
import io.sablewire.store.proto.ReplicationRpc.ProbeRequest;
import io.sablewire.store.proto.StoreRpc.AppliedPosition;
import io.sablewire.store.proto.StoreRpc.Site;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** What a node offers to its children and to nodes that search for a parent. */
public final class ReplicationService extends ReplicationImplBase {
  private static final int MAX_LISTED_VACANCIES = 256;

  private final NodeStatus status;
  private final Subtree subtree;
  private final ReportedHeads reportedHeads;
  private final FrameCache frames;
  private final Upstream upstream;

  public ReplicationService(
      NodeStatus status,
      Subtree subtree,
      ReportedHeads reportedHeads,
      FrameCache frames,
      Upstream upstream) {
    this.status = status;
    this.subtree = subtree;
    this.reportedHeads = reportedHeads;
    this.frames = frames;
    this.upstream = upstream;
  }

  @Override
  public void probe(ProbeRequest request, StreamObserver<ProbeReply> responses) {
    Calls.sendReply(responses, () -> CompletableFuture.completedFuture(createProbeReply(request)));
  }

  ProbeReply createProbeReply(ProbeRequest request) {
    if (request.getName().isEmpty()) {
      return ProbeReply.getDefaultInstance();
    }
    upstream.rememberPeer(request.getAddress());
    // A relay can subscribe, and have its frames compared, only once this node serves.
    if (request.hasFrameChecksum() && !status.store.isReady()) {
      reportedHeads.addHead(
          AppliedPosition.newBuilder()
              .setLogId(request.getLogId())
              .setPosition(request.getPosition())
              .setFrameChecksum(request.getFrameChecksum())
              .build());
    }
    long position = status.getPosition();
    boolean prefersCheckpoint =
        !status.sharesLog(request.getLogId(), request.getPosition())
            || (request.getPosition() == 0 && position > KafkaUpstream.MAX_REPLAY_RECORDS);
    Heartbeat heartbeat = status.createHeartbeat();
    return ProbeReply.newBuilder()
        .setName(status.name)
        .addAllPath(heartbeat.getPathList())
        .setPathDelayMicros(heartbeat.getPathDelayMicros())
        .setIsDegraded(heartbeat.getIsDegraded())
        .setIsEligible(
            status.isEligibleParent(request.getName())
                && request.getLogId() <= status.store.getLogId()
                && (!heartbeat.getIsRootless() || outranksCaller(heartbeat, request)))
        .setReceivedPosition(heartbeat.getReceivedPosition())
        .setConflictingAddress(request.getListsVacancies() ? findConflictingAddress(request) : "")
        .setSlotCostMicros(subtree.getSlotCostMicros(request.getName()))
        .setHasFrames(
            !prefersCheckpoint
                && (request.getPosition() >= position
                    || frames.findFrame(request.getPosition() + 1) != null))
        .setHasNoLaterFrame(!prefersCheckpoint && request.getPosition() >= position)
        .setMajorityPosition(
            request.getLogId() == status.store.getLogId() ? heartbeat.getMajorityPosition() : 0)
        .setChildCount(subtree.getChildCount())
        .addAllRootAddresses(Lists.transform(upstream.listRootAddresses(), HostAndPort::toString))
        .addAllVacancies(request.getListsVacancies() ? listVacancies() : List.of())
        .build();
  }

  /**
   * Without roots, relays gather below the one with the highest position. The lowest name breaks a
   * tie, so that two subtrees do not attach to each other.
   */
  private boolean outranksCaller(Heartbeat heartbeat, ProbeRequest request) {
    long lead = heartbeat.getReceivedPosition() - request.getPosition();
    boolean winsTie =
        !request.getIsServing() || heartbeat.getPath(0).compareTo(request.getName()) < 0;
    return request.getAcceptsRootless()
        && (request.getLogId() < status.store.getLogId() || lead > 0 || (lead == 0 && winsTie));
  }

  /** Returns the address of another connected node with the caller's name; empty if none. */
  private String findConflictingAddress(ProbeRequest request) {
    return Stream.concat(subtree.listSites().stream(), upstream.listPeerSites().stream())
        .filter(site -> site.getIsReachable() && site.getName().equals(request.getName()))
        .map(Site::getAddress)
        .filter(address -> !request.getAddress().isEmpty() && !address.equals(request.getAddress()))
        .findAny()
        .orElse("");
  }

  private List<Vacancy> listVacancies() {
    List<Site> sites = new ArrayList<>(subtree.listSites());
    Collections.shuffle(sites);
    return sites.stream()
        .filter(site -> ClusterMonitor.isAnswering(site) && site.getHasFreeSlot())
        .limit(MAX_LISTED_VACANCIES)
        .map(
            site ->
                Vacancy.newBuilder()
                    .setAddress(site.getAddress())
                    .setPathDelayMicros(site.getPathDelayMicros())
                    .build())
        .toList();
  }

  @Override
  public StreamObserver<ChildMessage> replicate(StreamObserver<ParentMessage> responses) {
    return new ChildStream(new ServerStream<>(responses), status, subtree, frames);
  }

  @Override
  public void readFrames(FramesRequest request, StreamObserver<FramesReply> responses) {
    Calls.sendReply(
        responses,
        () ->
            CompletableFuture.supplyAsync(
                () -> createFramesReply(request), Thread::startVirtualThread));
  }

  private FramesReply createFramesReply(FramesRequest request) {
    FramesReply reply = PeerFrames.createReply(frames, request);
    // A node that does not serve may hold frames that the log has replaced.
    return !request.hasLogId()
            || (status.store.isReady() && request.getLogId() == status.store.getLogId())
        ? reply
        : FramesReply.getDefaultInstance();
  }

  @Override
  public void appendBarrier(BarrierRequest request, StreamObserver<BarrierReply> responses) {
    Calls.sendReply(
        responses,
        () ->
            upstream
                .appendBarrier()
                .thenApply(position -> BarrierReply.newBuilder().setPosition(position).build()));
  }
}
