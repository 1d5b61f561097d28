package io.sablewire.edge.replication;

import com.google.common.cache.CacheBuilder;
import com.google.common.net.HostAndPort;
import io.grpc.ManagedChannel;
import io.sablewire.edge.rpc.Calls;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.proto.ReplicationGrpc;
import io.sablewire.store.proto.ReplicationRpc.FramesReply;
import io.sablewire.store.proto.ReplicationRpc.FramesRequest;
import io.sablewire.store.proto.ReplicationRpc.ProbeReply;
import io.sablewire.store.proto.ReplicationRpc.ProbeRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Probes other nodes, and remembers the lowest delay to each. A probe's connection stays open for
 * later probes and for the subscription, which saves each of them two round trips and a TLS
 * handshake. Thread-safe.
 */
final class ParentProber implements ParentSelector.Prober {
  private static final Logger LOG = LoggerFactory.getLogger(ParentProber.class);
  private static final Duration LINK_DELAY_RETENTION = Duration.ofMinutes(30);
  private static final int MAX_REMEMBERED_LINKS = 1024;

  /** A link is timed again in this many probes, because one sample may include a pause. */
  private static final int TIMED_CALL_COUNT = 2;

  private final StoreTransport transport;
  private final Map<HostAndPort, ManagedChannel> channels = new ConcurrentHashMap<>();
  private final Map<HostAndPort, Integer> linkDelayMicros =
      CacheBuilder.newBuilder()
          .expireAfterWrite(LINK_DELAY_RETENTION)
          .maximumSize(MAX_REMEMBERED_LINKS)
          .<HostAndPort, Integer>build()
          .asMap();

  ParentProber(StoreTransport transport) {
    this.transport = transport;
  }

  @Override
  public CompletableFuture<Candidate> probeNode(
      HostAndPort address, ProbeRequest request, boolean isUrgent) {
    ManagedChannel channel = channels.computeIfAbsent(address, transport::openChannel);
    Integer knownDelay = linkDelayMicros.get(address);
    // The first call may include the handshakes, so only later ones are timed.
    int timedCallCount = !isUrgent ? TIMED_CALL_COUNT : knownDelay == null ? 1 : 0;
    CompletableFuture<ProbeReply> reply = sendProbe(channel, request);
    CompletableFuture<Integer> delay =
        reply.thenApply(_ -> knownDelay == null ? Integer.MAX_VALUE : knownDelay);
    for (int i = 0; i < timedCallCount; i++) {
      delay = delay.thenCompose(lowestDelay -> measureDelay(channel, address, lowestDelay));
    }
    return delay
        .thenApply(delayMicros -> new Candidate(address, reply.join(), delayMicros))
        .whenComplete(
            (_, error) -> {
              if (error != null && dropChannel(address, channel)) {
                LOG.info("Cannot probe address={}: {}", address, error.getMessage());
              }
            });
  }

  /** Reads frames from a node that is not the parent, on its probe's connection. */
  CompletableFuture<FramesReply> readFrames(HostAndPort address, FramesRequest request) {
    ManagedChannel channel = channels.computeIfAbsent(address, transport::openChannel);
    return Calls.toCompletableFuture(
            ReplicationGrpc.newFutureStub(channel)
                .withDeadlineAfter(PeerFrames.CALL_TIMEOUT)
                .readFrames(request))
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                dropChannel(address, channel);
              }
            });
  }

  /** A failed channel would refuse calls during its reconnection backoff. */
  private boolean dropChannel(HostAndPort address, ManagedChannel channel) {
    boolean isRemoved = channels.remove(address, channel);
    if (isRemoved) {
      channel.shutdownNow();
    }
    return isRemoved;
  }

  /** Returns a channel to {@code address}, which the caller must shut down. */
  ManagedChannel takeChannel(HostAndPort address) {
    ManagedChannel channel = channels.remove(address);
    return channel != null ? channel : transport.openChannel(address);
  }

  /** Closes the channels to all nodes other than {@code addresses}. */
  void retainChannels(Collection<HostAndPort> addresses) {
    channels.forEach(
        (address, channel) -> {
          if (!addresses.contains(address) && channels.remove(address, channel)) {
            channel.shutdownNow();
          }
        });
  }

  private CompletableFuture<Integer> measureDelay(
      ManagedChannel channel, HostAndPort address, int lowestDelayMicros) {
    long startNanos = System.nanoTime();
    return sendProbe(channel, ProbeRequest.getDefaultInstance())
        .thenApply(
            _ -> {
              int delayMicros =
                  (int) TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos) / 2;
              if (delayMicros < lowestDelayMicros) {
                linkDelayMicros.put(address, delayMicros);
              }
              return Math.min(delayMicros, lowestDelayMicros);
            });
  }

  private static CompletableFuture<ProbeReply> sendProbe(
      ManagedChannel channel, ProbeRequest request) {
    return Calls.toCompletableFuture(
        ReplicationGrpc.newFutureStub(channel)
            .withDeadlineAfter(ParentSelector.PROBE_TIMEOUT)
            .probe(request));
  }
}
