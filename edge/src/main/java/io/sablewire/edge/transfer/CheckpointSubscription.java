package io.sablewire.edge.transfer;

import com.google.common.base.Stopwatch;
import com.google.common.net.HostAndPort;
import io.grpc.Channel;
import io.sablewire.store.proto.TransferGrpc;
import io.sablewire.store.proto.TransferRpc.CheckpointReply;
import io.sablewire.store.proto.TransferRpc.CheckpointRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A download's view of one checkpoint. Its repeated requests keep the checkpoint from expiring, and
 * return the other nodes that download it. They have their own thread, because the check of an
 * earlier download's chunks can take minutes. Not thread-safe.
 */
final class CheckpointSubscription implements Topology, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointSubscription.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration HASHING_PROGRESS_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final CheckpointPeer source;
  private final Channel channel;
  private final Thread renewalThread;
  private CheckpointRequest request;
  private volatile List<String> peerAddresses = List.of();

  CheckpointSubscription(CheckpointPeer source, Channel channel, CheckpointRequest request) {
    this.source = source;
    this.channel = channel;
    this.request = request;
    renewalThread =
        Thread.ofPlatform().name("checkpoint-renewal").daemon().unstarted(this::runRenewals);
  }

  /**
   * Opens a checkpoint, and waits until the source has hashed it.
   *
   * @throws IOException if the source hashes no chunk for {@link #HASHING_PROGRESS_TIMEOUT}
   */
  CheckpointReply awaitCheckpoint() throws IOException, InterruptedException, ExecutionException {
    CheckpointReply checkpoint = sendRequest();
    request = request.toBuilder().setCheckpointId(checkpoint.getCheckpointId()).build();
    Stopwatch stallTime = Stopwatch.createStarted();
    for (long millis = MIN_POLL_INTERVAL.toMillis(); !checkpoint.hasId(); ) {
      if (stallTime.elapsed().compareTo(HASHING_PROGRESS_TIMEOUT) > 0) {
        throw new IOException("The source has hashed no chunk for " + HASHING_PROGRESS_TIMEOUT);
      }
      Thread.sleep(millis);
      millis = Math.min(2 * millis, POLL_INTERVAL.toMillis());
      long previousCount = checkpoint.getHashedChunkCount();
      checkpoint = sendRequest();
      if (checkpoint.getHashedChunkCount() != previousCount) {
        stallTime.reset().start();
      }
    }
    renewalThread.start();
    return checkpoint;
  }

  private CheckpointReply sendRequest() throws InterruptedException, ExecutionException {
    CheckpointReply reply =
        TransferGrpc.newFutureStub(channel)
            .withDeadlineAfter(REQUEST_TIMEOUT)
            .openCheckpoint(request)
            .get();
    peerAddresses = reply.getPeerAddressesList();
    return reply;
  }

  private void runRenewals() {
    while (true) {
      try {
        Thread.sleep(POLL_INTERVAL);
        var _ = sendRequest();
      } catch (ExecutionException e) {
        // The peers may still have all chunks.
        LOG.debug("Cannot renew the checkpoint at address={}: {}", source.address(), e.toString());
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  @Override
  public void close() {
    renewalThread.interrupt();
  }

  @Override
  public List<HostAndPort> pollNewPeers() {
    return peerAddresses.stream().map(HostAndPort::fromString).toList();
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
