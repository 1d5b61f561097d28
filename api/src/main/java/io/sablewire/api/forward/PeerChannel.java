package io.sablewire.api.forward;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.netty.buffer.ByteBuf;
import io.sablewire.api.write.RetryGuard;
import io.sablewire.api.write.Watermark;
import io.sablewire.api.write.WriteException;
import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest.UpdateZone;
import io.sablewire.api.write.WriteRequest.ZoneWrite;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.core.model.Partitions;
import io.sablewire.runtime.Timeouts;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.http.WebSocket;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the writes for one shard to one other API node. It takes writes only after that node has
 * executed a probe on the shard, and closes when it saves nothing for a second, whatever the cause:
 * the node may be dead, paused, or cut off from this one, the shard or the change log. Thread-safe.
 */
final class PeerChannel {
  static final Duration STALL_TIMEOUT = Timeouts.scaleMillis(1000);

  private static final Logger LOG = LoggerFactory.getLogger(PeerChannel.class);
  private static final int MAX_PENDING_WRITES = 16_384;
  private static final long STALL_CHECK_MILLIS = 100;
  private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofSeconds(8).toNanos();

  /** The channel closed before the reply, so the write may still take effect. */
  static final class ClosedException extends RuntimeException {
    private ClosedException(String reason) {
      super(reason, null, false, false);
    }
  }

  private final String name;
  private final Context context;
  private final Supplier<Future<WebSocket>> connector;
  private final Duration stallTimeout;

  // Guarded by this.
  private @Nullable Session session;
  private long nextConnectNanos = System.nanoTime();
  private long backoffNanos = MIN_BACKOFF_NANOS;

  PeerChannel(
      String name, Context context, Supplier<Future<WebSocket>> connector, Duration stallTimeout) {
    this.stallTimeout = stallTimeout;
    this.name = name;
    this.context = context;
    this.connector = connector;
  }

  /**
   * Returns null, having sent nothing, if the channel is not ready or is full, or if the client has
   * left. The write carries {@code localWatermark} or the owner's last one, whichever is later.
   */
  synchronized @Nullable CompletableFuture<WriteResult> trySend(
      ZoneWrite request, Watermark localWatermark) {
    if (session != null) {
      // The lock keeps the owner's watermark older than this check of the client.
      return session.isReady
              && session.pendingWrites.size() < MAX_PENDING_WRITES
              && !request.hasClientLeft()
          ? session.sendWrite(request, localWatermark)
          : null;
    }
    if (System.nanoTime() - nextConnectNanos >= 0) {
      Session opened = new Session();
      session = opened;
      context.runOnContext(_ -> opened.connect(createProbe(request), localWatermark));
    }
    return null;
  }

  /** No zone has a partition's number as its id, so this write ends with {@code NOT_FOUND}. */
  private static ZoneWrite createProbe(ZoneWrite model) {
    RetryGuard guard =
        new RetryGuard(RetryGuard.generateRequestId(), model.guard().deadlineEpochMillis());
    ZoneTarget target =
        new ZoneTarget(
            Partitions.getPartition(model.target().zoneId()), null, null, () -> false, guard);
    return new UpdateZone(target, null, JsonNodeFactory.instance.objectNode());
  }

  /** One connection. Its fields are guarded by the channel. */
  private final class Session {
    final Map<Long, CompletableFuture<WriteResult>> pendingWrites = new HashMap<>();
    private final Map<Long, ZoneWrite> awaitedRequests = new HashMap<>();
    boolean isReady;
    private @Nullable WebSocket socket;
    private @Nullable MessageBatcher batcher;
    private long nextSequence;
    private long ownerWatermarkId;
    private long progressNanos;
    private long timerId = -1;

    void connect(ZoneWrite probe, Watermark localWatermark) {
      connector
          .get()
          .onFailure(error -> close(error.toString()))
          .onSuccess(connected -> sendProbe(connected, probe, localWatermark));
    }

    private void sendProbe(WebSocket connected, ZoneWrite probe, Watermark localWatermark) {
      connected.closeHandler(_ -> close("the connection closed"));
      connected.exceptionHandler(error -> close(error.toString()));
      connected.binaryMessageHandler(
          message -> MessageBatcher.readEntries(message, this::readReply));
      synchronized (PeerChannel.this) {
        socket = connected;
        batcher = new MessageBatcher(connected);
        timerId = context.owner().setPeriodic(STALL_CHECK_MILLIS, _ -> checkProgress());
        var _ = sendWrite(probe, localWatermark).whenComplete((_, error) -> finishProbe(error));
      }
    }

    private void finishProbe(@Nullable Throwable error) {
      if (error instanceof WriteException refusal && refusal.getReason() == Reason.NOT_FOUND) {
        LOG.info("Forwarding writes to {}", name);
        synchronized (PeerChannel.this) {
          isReady = true;
        }
      } else {
        close("the probe failed: " + error);
      }
    }

    CompletableFuture<WriteResult> sendWrite(ZoneWrite request, Watermark localWatermark) {
      if (pendingWrites.isEmpty()) {
        progressNanos = System.nanoTime();
      }
      long sequence = nextSequence++;
      CompletableFuture<WriteResult> reply = new CompletableFuture<>();
      pendingWrites.put(sequence, reply);
      awaitedRequests.put(sequence, request);
      Watermark watermark =
          new Watermark(
              localWatermark.shardIndex(),
              Math.max(localWatermark.transactionId(), ownerWatermarkId));
      requireNonNull(batcher)
          .addEntry(
              output -> ForwardCodec.writeRequest(output.writeLong(sequence), request, watermark));
      return reply;
    }

    private void readReply(ByteBuf input) {
      long sequence = input.readLong();
      long watermarkId = input.readLong();
      WriteResult result = input.readBoolean() ? ForwardCodec.readResult(input) : null;
      WriteException error = result == null ? ForwardCodec.readError(input) : null;
      CompletableFuture<WriteResult> reply;
      synchronized (PeerChannel.this) {
        ownerWatermarkId = watermarkId;
        reply = pendingWrites.remove(sequence);
        awaitedRequests.remove(sequence);
        if (reply != null && result != null) {
          progressNanos = System.nanoTime();
          backoffNanos = MIN_BACKOFF_NANOS;
        }
      }
      if (reply != null && error != null) {
        reply.completeExceptionally(error);
      } else if (reply != null) {
        reply.complete(result);
      }
    }

    /** An entry with the complement of a sequence number says that its client has left. */
    private void reportAbandonedWrites() {
      synchronized (PeerChannel.this) {
        for (var requests = awaitedRequests.entrySet().iterator(); requests.hasNext(); ) {
          Map.Entry<Long, ZoneWrite> request = requests.next();
          if (request.getValue().hasClientLeft()) {
            requireNonNull(batcher).addEntry(output -> output.writeLong(~request.getKey()));
            requests.remove();
          }
        }
      }
    }

    private void checkProgress() {
      reportAbandonedWrites();
      synchronized (PeerChannel.this) {
        if (pendingWrites.isEmpty() || System.nanoTime() - progressNanos < stallTimeout.toNanos()) {
          return;
        }
      }
      close("no write was saved within timeout=" + stallTimeout);
    }

    private void close(String reason) {
      List<CompletableFuture<WriteResult>> replies;
      synchronized (PeerChannel.this) {
        if (!equals(session)) {
          return;
        }
        session = null;
        nextConnectNanos = System.nanoTime() + backoffNanos;
        backoffNanos = Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos);
        replies = List.copyOf(pendingWrites.values());
        pendingWrites.clear();
        awaitedRequests.clear();
      }
      LOG.warn("Not forwarding writes to {}: {}", name, reason);
      context.owner().cancelTimer(timerId);
      if (socket != null) {
        socket.close();
      }
      ClosedException error = new ClosedException(reason);
      replies.forEach(reply -> reply.completeExceptionally(error));
    }
  }
}
