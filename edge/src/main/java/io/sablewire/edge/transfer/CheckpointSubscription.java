package io.sablewire.edge.transfer;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.grpc.Channel;
import io.sablewire.store.proto.TransferGrpc;
import io.sablewire.store.proto.TransferRpc.CheckpointReply;
import io.sablewire.store.proto.TransferRpc.CheckpointRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/**
 * A download's view of one checkpoint. Its repeated requests keep the checkpoint from expiring, and
 * return the other nodes that download it. Not thread-safe.
 */
final class CheckpointSubscription implements Topology {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final CheckpointPeer source;
  private final Channel channel;
  private CheckpointRequest request;
  private ListenableFuture<CheckpointReply> reply = Futures.immediateCancelledFuture();
  private long requestNanos;

  CheckpointSubscription(CheckpointPeer source, Channel channel, CheckpointRequest request) {
    this.source = source;
    this.channel = channel;
    this.request = request;
  }

  /** Opens a checkpoint, and waits until the source has hashed it. */
  CheckpointReply awaitCheckpoint() throws InterruptedException, ExecutionException {
    CheckpointReply checkpoint = sendRequest().get();
    request = request.toBuilder().setCheckpointId(checkpoint.getCheckpointId()).build();
    for (long millis = MIN_POLL_INTERVAL.toMillis(); !checkpoint.hasId(); ) {
      Thread.sleep(millis);
      millis = Math.min(2 * millis, POLL_INTERVAL.toMillis());
      checkpoint = sendRequest().get();
    }
    return checkpoint;
  }

  private ListenableFuture<CheckpointReply> sendRequest() {
    requestNanos = System.nanoTime();
    reply =
        TransferGrpc.newFutureStub(channel)
            .withDeadlineAfter(REQUEST_TIMEOUT)
            .openCheckpoint(request);
    return reply;
  }

  /** A failed request changes nothing: the peers may still have all chunks. */
  @Override
  public List<HostAndPort> pollNewPeers() {
    if (!reply.isDone()) {
      return List.of();
    }
    List<String> addresses =
        reply.state() == Future.State.SUCCESS
            ? reply.resultNow().getPeerAddressesList()
            : List.of();
    if (System.nanoTime() - requestNanos > POLL_INTERVAL.toNanos()) {
      var _ = sendRequest();
    }
    return addresses.stream().map(HostAndPort::fromString).toList();
  }

  @Override
  public HostAndPort getAddress() {
    return HostAndPort.fromString(request.getAddress());
  }

  @Override
  public boolean isRoot() {
    return false;
  }

  @Override
  public int getPathDelayMicros() {
    return source.linkDelayMicros();
  }

  @Override
  public Duration getFrameDelay() {
    return Duration.ZERO;
  }

  @Override
  public List<HostAndPort> listUpstreamAddresses() {
    return List.of(source.address());
  }

  @Override
  public List<HostAndPort> listPeerAddresses(int pathDelayMicros) {
    return List.of();
  }
}
