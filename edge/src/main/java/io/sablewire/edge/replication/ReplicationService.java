package io.sablewire.edge.replication;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.grpc.stub.StreamObserver;
import io.sablewire.edge.replica.FrameCache;
import io.sablewire.edge.rpc.Calls;
import io.sablewire.edge.rpc.ServerStream;
import io.sablewire.store.proto.ReplicationGrpc.ReplicationImplBase;
import io.sablewire.store.proto.ReplicationRpc.BarrierReply;
import io.sablewire.store.proto.ReplicationRpc.BarrierRequest;
import io.sablewire.store.proto.ReplicationRpc.CheckpointManifest;
import io.sablewire.store.proto.ReplicationRpc.CheckpointRequest;
import io.sablewire.store.proto.ReplicationRpc.ChildMessage;
import io.sablewire.store.proto.ReplicationRpc.FileChunk;
import io.sablewire.store.proto.ReplicationRpc.FileRequest;
import io.sablewire.store.proto.ReplicationRpc.ParentMessage;
import io.sablewire.store.proto.ReplicationRpc.ProbeReply;
import io.sablewire.store.proto.ReplicationRpc.Subscription;
import java.util.concurrent.CompletableFuture;

/** What a node offers to its children and to nodes that bootstrap. */
public final class ReplicationService extends ReplicationImplBase {
  private final NodeStatus status;
  private final Subtree subtree;
  private final FrameCache frames;
  private final Upstream upstream;
  private final CheckpointSource checkpoints;

  public ReplicationService(
      NodeStatus status,
      Subtree subtree,
      FrameCache frames,
      Upstream upstream,
      CheckpointSource checkpoints) {
    this.status = status;
    this.subtree = subtree;
    this.frames = frames;
    this.upstream = upstream;
    this.checkpoints = checkpoints;
  }

  @Override
  public void probe(Subscription request, StreamObserver<ProbeReply> responses) {
    Calls.sendReply(responses, () -> CompletableFuture.completedFuture(createProbeReply(request)));
  }

  private ProbeReply createProbeReply(Subscription request) {
    long position = status.getPosition();
    boolean prefersCheckpoint =
        request.getPosition() == 0 && position > KafkaUpstream.MAX_REPLAY_RECORDS;
    return ProbeReply.newBuilder()
        .setName(status.name)
        .setPosition(position)
        .setIsEligible(status.isEligibleParent(request.getName()))
        .setIsDegraded(status.isDegraded())
        .setHasCapacity(subtree.hasCapacity(request.getName()))
        .setHasFrames(
            !prefersCheckpoint
                && (request.getPosition() >= position
                    || frames.findFrame(request.getPosition() + 1) != null))
        .addAllChildAddresses(subtree.listChildAddresses())
        .addAllRootAddresses(Lists.transform(upstream.listRootAddresses(), HostAndPort::toString))
        .build();
  }

  @Override
  public StreamObserver<ChildMessage> replicate(StreamObserver<ParentMessage> responses) {
    return new ChildStream(new ServerStream<>(responses), status, subtree, frames);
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

  @Override
  public void openCheckpoint(
      CheckpointRequest request, StreamObserver<CheckpointManifest> responses) {
    Calls.sendReply(responses, () -> checkpoints.openCheckpoint(request.getMinPosition()));
  }

  @Override
  public void readCheckpointFile(FileRequest request, StreamObserver<FileChunk> responses) {
    checkpoints.startTransfer(request, new ServerStream<>(responses));
  }
}
