package io.sablewire.api.forward;

import static io.sablewire.runtime.Counters.registerCounter;

import com.google.common.net.HostAndPort;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.write.GroupCommitWriter;
import io.sablewire.api.write.RetryGuard;
import io.sablewire.api.write.WriteException;
import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteRequest.ZoneWrite;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.model.Partitions;
import io.sablewire.runtime.RateMeter;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends each write to the API node that owns its shard: under sustained load, so that a shard has
 * one sequence of large transactions, and whenever only the owner is near the primary. Row locks
 * remain the safety mechanism. A forwarded write has a request id and a deadline, so this node can
 * repeat it when no reply arrives. Thread-safe. See journal/write-forwarding.md.
 */
final class ForwardingWriter implements ZoneWriter {
  /** A burst ends before new connections and cold code would repay their delay. */
  private static final long SUSTAINED_LOAD_NANOS = Duration.ofSeconds(2).toNanos();

  /** The load counts as sustained across a gap of this length. */
  private static final long MAX_GAP_NANOS = Duration.ofSeconds(1).toNanos();

  private record Route(int nodeIndex, int shardIndex) {}

  private final GroupCommitWriter localWriter;
  private final ZoneDatabase database;
  private final Peers peers;
  private final IntFunction<ShardOwners> ownersOfShard;
  private final int minRate;
  private final Duration stallTimeout;
  private final InstantSource clock;
  private final Map<Route, PeerChannel> channels = new ConcurrentHashMap<>();
  private final RateMeter rate = new RateMeter(System.nanoTime());
  private final Counter forwardedWrites;
  private final Counter repeatedWrites;
  private volatile long loadStartNanos = System.nanoTime();
  private volatile long loadEndNanos = loadStartNanos;

  /** Forwards while this node gets at least {@code minRate} writes a second; always if it is 0. */
  ForwardingWriter(
      GroupCommitWriter localWriter,
      ZoneDatabase database,
      Peers peers,
      IntFunction<ShardOwners> ownersOfShard,
      int minRate,
      Duration stallTimeout,
      InstantSource clock,
      PrometheusRegistry metrics) {
    this.localWriter = localWriter;
    this.database = database;
    this.peers = peers;
    this.ownersOfShard = ownersOfShard;
    this.minRate = minRate;
    this.stallTimeout = stallTimeout;
    this.clock = clock;
    forwardedWrites =
        registerCounter(
            metrics, "sablewire_write_forwarded_total", "Writes sent to their shard's owner");
    repeatedWrites =
        registerCounter(
            metrics,
            "sablewire_write_forward_failures_total",
            "Forwarded writes that this node then executed itself");
  }

  @Override
  public CompletableFuture<WriteResult> submit(WriteRequest request) {
    if (!ForwardCodec.isForwardable(request)) {
      return localWriter.submit(request);
    }
    ZoneWrite write = (ZoneWrite) request;
    Shard shard = database.getShardOfPartition(Partitions.getPartition(write.target().zoneId()));
    int shardIndex = shard.getIndex();
    ShardOwners owners = ownersOfShard.apply(shardIndex);
    int owner = owners.getOwner(shardIndex);
    CompletableFuture<WriteResult> reply = null;
    if ((isLoadSustained() || (shard.isPrimaryDistant() && owners.isNear(owner, shardIndex)))
        && !peers.isSelf(owner)) {
      reply = tryForward(write, new Route(owner, shardIndex));
      int substitute = owners.getSubstitute(shardIndex);
      if (reply == null && !peers.isSelf(substitute)) {
        reply = tryForward(write, new Route(substitute, shardIndex));
      }
    }
    return reply == null ? localWriter.submit(request) : reply;
  }

  private boolean isLoadSustained() {
    long nowNanos = System.nanoTime();
    if (rate.recordEvents(1, nowNanos) >= minRate) {
      if (nowNanos - loadEndNanos > MAX_GAP_NANOS) {
        loadStartNanos = nowNanos;
      }
      loadEndNanos = nowNanos;
    }
    return minRate == 0
        || (loadEndNanos - loadStartNanos >= SUSTAINED_LOAD_NANOS
            && nowNanos - loadEndNanos <= MAX_GAP_NANOS);
  }

  private @Nullable CompletableFuture<WriteResult> tryForward(ZoneWrite original, Route route) {
    RetryGuard guard =
        new RetryGuard(
            original.guard().requestId(),
            Math.min(
                original.guard().deadlineEpochMillis(),
                clock.millis() + localWriter.getRemainingTime(original.guard()).toMillis()),
            original.guard().arrivalNanos(),
            original.guard().credential());
    ZoneWrite write = ForwardCodec.replaceGuard(original, guard);
    CompletableFuture<WriteResult> sent =
        channels
            .computeIfAbsent(route, this::createChannel)
            .trySend(write, localWriter.getWatermark(route.shardIndex()));
    if (sent == null) {
      return null;
    }
    forwardedWrites.inc();
    // Without the added deadline, which is wrong if this node's clock is.
    return sent.exceptionallyCompose(error -> repeatLocally(original, error));
  }

  private PeerChannel createChannel(Route route) {
    HostAndPort address = peers.addresses().get(route.nodeIndex());
    return new PeerChannel(
        "peer=%s for shard=%d".formatted(address, route.shardIndex()),
        peers.context(),
        () -> peers.connect(address),
        stallTimeout);
  }

  /** Returns a refusal of the owner as it is. */
  private CompletableFuture<WriteResult> repeatLocally(ZoneWrite write, Throwable error) {
    Reason reason =
        error instanceof WriteException failure ? failure.getReason() : Reason.OUTCOME_UNKNOWN;
    if (reason != Reason.UNAVAILABLE && reason != Reason.OUTCOME_UNKNOWN) {
      return CompletableFuture.failedFuture(error);
    }
    repeatedWrites.inc();
    CompletableFuture<WriteResult> reply = localWriter.submit(write);
    return reason == Reason.UNAVAILABLE
        ? reply
        // The forwarded copy may yet succeed where this one is refused.
        : reply.exceptionallyCompose(
            refusal ->
                CompletableFuture.failedFuture(
                    new WriteException(
                        Reason.OUTCOME_UNKNOWN,
                        "The API node that owns the zone did not confirm the write; it may have taken effect",
                        refusal)));
  }
}
