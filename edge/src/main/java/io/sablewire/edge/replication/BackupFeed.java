package io.sablewire.edge.replication;

import com.google.common.net.HostAndPort;
import io.sablewire.edge.replica.GuardedFrame;
import io.sablewire.edge.replica.LogCursor;
import io.sablewire.store.format.FormatException;
import io.sablewire.store.proto.ReplicationRpc.FramesReply;
import io.sablewire.store.proto.ReplicationRpc.FramesRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads frames from another node while the parent is stalled, one call at a time. It takes no slot
 * and costs nothing otherwise (journal/stalled-parent.md). Thread-safe.
 */
final class BackupFeed {
  private static final Logger LOG = LoggerFactory.getLogger(BackupFeed.class);

  /** Bounds the rate of the calls that bring no frame. */
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

  private final FrameInbox inbox;
  private final NodeStatus status;
  private final EdgeMetrics metrics;
  private final BiFunction<HostAndPort, FramesRequest, CompletableFuture<FramesReply>> reader;
  private final LongSupplier nanoClock;
  private int sourceIndex;
  private boolean isReading;
  private long nextReadNanos;

  BackupFeed(
      FrameInbox inbox,
      NodeStatus status,
      EdgeMetrics metrics,
      BiFunction<HostAndPort, FramesRequest, CompletableFuture<FramesReply>> reader,
      LongSupplier nanoClock) {
    this.inbox = inbox;
    this.status = status;
    this.metrics = metrics;
    this.reader = reader;
    this.nanoClock = nanoClock;
    nextReadNanos = nanoClock.getAsLong();
  }

  /** Starts a read unless one runs. It keeps to one of {@code sources} while that has frames. */
  synchronized void ensureReading(List<HostAndPort> sources) {
    if (isReading || sources.isEmpty() || nanoClock.getAsLong() - nextReadNanos < 0) {
      return;
    }
    isReading = true;
    nextReadNanos = nanoClock.getAsLong() + RETRY_INTERVAL.toNanos();
    sourceIndex %= sources.size();
    HostAndPort source = sources.get(sourceIndex);
    LogCursor start = inbox.getEnd();
    FramesRequest request =
        FramesRequest.newBuilder()
            .setPosition(start.position())
            .setFrameChecksum(start.frameChecksum())
            .setLogId(status.store.getLogId())
            .build();
    var _ =
        reader
            .apply(source, request)
            .whenComplete(
                (reply, error) -> finishRead(error == null && tryAddFrames(source, start, reply)));
  }

  /** Makes the next stall begin with the preferred source. */
  synchronized void resetSource() {
    sourceIndex = 0;
  }

  private boolean tryAddFrames(HostAndPort source, LogCursor start, FramesReply reply) {
    try {
      List<GuardedFrame> frames =
          GuardedFrame.decodeAll(start.position(), reply.getFramesList(), reply.getVerdictsList());
      status.recordReceivedPosition(inbox.offerFrames(start, frames).position());
      metrics.backupFrames.inc(frames.size());
      return !frames.isEmpty();
    } catch (IOException | FormatException e) {
      LOG.warn("Dropping the frames from address={}: {}", source, e.getMessage());
      return false;
    }
  }

  private synchronized void finishRead(boolean hadFrames) {
    isReading = false;
    if (hadFrames) {
      nextReadNanos = nanoClock.getAsLong();
    } else {
      sourceIndex++;
    }
    inbox.wakeReader();
  }
}
