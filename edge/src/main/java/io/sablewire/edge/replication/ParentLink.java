package io.sablewire.edge.replication;

import static java.util.Objects.requireNonNull;

import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import io.sablewire.edge.replica.GuardedFrame;
import io.sablewire.edge.replica.LogCursor;
import io.sablewire.edge.rpc.ReceiveProgress;
import io.sablewire.runtime.Timeouts;
import io.sablewire.store.format.FormatException;
import io.sablewire.store.proto.ReplicationGrpc;
import io.sablewire.store.proto.ReplicationRpc.ChildMessage;
import io.sablewire.store.proto.ReplicationRpc.Heartbeat;
import io.sablewire.store.proto.ReplicationRpc.ParentMessage;
import io.sablewire.store.proto.ReplicationRpc.Subscription;
import io.sablewire.store.proto.StoreRpc.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One subscription to a parent: frames come down it into the inbox, on an event loop, and reports
 * go up. Thread-safe.
 */
final class ParentLink implements ClientResponseObserver<ChildMessage, ParentMessage> {
  private static final Logger LOG = LoggerFactory.getLogger(ParentLink.class);
  private static final Duration SILENCE_TIMEOUT = Timeouts.scaleMillis(1200);
  private static final Duration FIRST_MESSAGE_TIMEOUT = Duration.ofSeconds(3);

  /** Heartbeats can hide a stream whose frames have stopped. */
  private static final Duration FRAME_TIMEOUT = Duration.ofSeconds(10);

  /** A report costs the parent as much as a message of frames, and only status waits for it. */
  private static final Duration MIN_REPORT_INTERVAL = Duration.ofMillis(20);

  /** The parent is stalled if its next message is this late. */
  static final Duration STALL_MARGIN = Timeouts.scaleMillis(25);

  final Candidate parent;
  final ManagedChannel channel;

  private final FrameInbox inbox;
  private final NodeStatus status;
  private final Subscription subscription;
  private final Subtree.Watcher watcher;
  private final QueueDelayMeter queueDelayMeter = new QueueDelayMeter();
  private @Nullable ClientCallStreamObserver<ChildMessage> requests;
  private boolean isSubscribed;
  // Written on the event loop.
  private volatile LogCursor cursor;
  private volatile int detourMicros = Subtree.NO_SLOT;
  private volatile int linkDelayMicros;
  // The fields below are guarded by this.
  private ParentMessage lastMessage = ParentMessage.getDefaultInstance();
  private Duration queueDelay = Duration.ZERO;
  private long firstMessageNanos;
  private long lastProgressNanos;
  private long lastFrameNanos = System.nanoTime();
  private long lastDataNanos = System.nanoTime();
  private long deadlineNanos = System.nanoTime() + FIRST_MESSAGE_TIMEOUT.toNanos();
  private @Nullable String failure;
  private boolean isRefused;
  // Whether this link sets the node's path and lag.
  private boolean isPrimary;

  ParentLink(
      Candidate parent,
      ManagedChannel channel,
      FrameInbox inbox,
      NodeStatus status,
      Subtree subtree) {
    this.parent = parent;
    this.channel = channel;
    this.inbox = inbox;
    this.status = status;
    cursor = inbox.getEnd();
    linkDelayMicros = parent.linkDelayMicros();
    subscription =
        Subscription.newBuilder()
            .setName(status.name)
            .setPosition(cursor.position())
            .setFrameChecksum(cursor.frameChecksum())
            .setLogId(status.store.getLogId())
            .setLinkDelayMicros(linkDelayMicros)
            .setMaxSlotCostMicros(parent.reply().getSlotCostMicros())
            .build();
    var _ =
        ReplicationGrpc.newStub(channel)
            .withInterceptors(new ReceiveProgress(this::extendDeadline))
            .replicate(this);
    watcher = subtree.addWatcher(this::sendReport, MIN_REPORT_INTERVAL);
    watcher.requestPosition(Long.MAX_VALUE);
  }

  /** Runs under the subtree's lock. A report that does not fit is superseded by the next. */
  private void sendReport(Report report) {
    ClientCallStreamObserver<ChildMessage> stream = requireNonNull(requests);
    ChildMessage.Builder message =
        ChildMessage.newBuilder()
            .setReport(report)
            .setReceivedPosition(cursor.position())
            .setIsLagging(status.store.isReady() && status.isLagging())
            .setLinkDelayMicros(linkDelayMicros)
            .setDetourMicros(detourMicros);
    if (!isSubscribed) {
      isSubscribed = true;
      stream.onNext(message.setSubscription(subscription).build());
    } else if (stream.isReady()) {
      stream.onNext(message.build());
    }
  }

  synchronized void makePrimary() {
    isPrimary = true;
    updateStatus();
  }

  synchronized void updateLinkDelay(Candidate probedParent) {
    linkDelayMicros = probedParent.linkDelayMicros();
    updateStatus();
  }

  /** Tells the parent how much delay the best other parent would add. */
  void setDetourMicros(long micros) {
    detourMicros = Math.clamp(micros, 0, Subtree.NO_SLOT);
  }

  /** On a slow link one message can take longer than the timeout, so its parts count too. */
  private synchronized void extendDeadline() {
    lastDataNanos = System.nanoTime();
    deadlineNanos = lastDataNanos + SILENCE_TIMEOUT.toNanos();
  }

  /** Returns how long the parent may stay silent before it is stalled; not positive if it is. */
  synchronized long getNanosUntilStall() {
    Duration period =
        lastMessage.getFramesCount() > 0 ? ChildStream.FOLLOW_UP_DELAY : Subtree.HEARTBEAT_PERIOD;
    return lastMessage.getIsStalled()
        ? 0
        : lastDataNanos + period.toNanos() + STALL_MARGIN.toNanos() - System.nanoTime();
  }

  /** Returns why the link must be closed, or null while it works. */
  synchronized @Nullable String findFailure() {
    return failure == null && System.nanoTime() - deadlineNanos > 0
        ? "no data for " + SILENCE_TIMEOUT
        : failure;
  }

  /** Returns whether the parent works, but has refused the subscription. */
  synchronized boolean isRefused() {
    return isRefused;
  }

  synchronized boolean needsReplacement() {
    return lastMessage.getIsDisplaced() || lastMessage.getHeartbeat().getIsDegraded();
  }

  /** Returns whether the parent is known to have no frame after {@code position}. */
  synchronized boolean isExhaustedAt(long position) {
    return lastMessage.hasHeartbeat()
        && lastMessage.getHeartbeat().getReceivedPosition() <= position;
  }

  /** Returns whether no frame has arrived for {@link #FRAME_TIMEOUT}. The log may be quiet. */
  boolean isIdle() {
    return isIdleFor(FRAME_TIMEOUT);
  }

  synchronized boolean isIdleFor(Duration duration) {
    return System.nanoTime() - lastFrameNanos > duration.toNanos();
  }

  synchronized boolean hasStreamedFor(Duration duration) {
    return lastMessage.hasHeartbeat() && System.nanoTime() - firstMessageNanos > duration.toNanos();
  }

  /** Returns whether this link is behind the primary one by little more than its longer path. */
  boolean hasCaughtUp() {
    long extraPathMicros = Math.max(0, parent.getPathDelayMicros() - status.getPathDelayMicros());
    return TimeUnit.MICROSECONDS.convert(status.getTimeSinceReceipt(cursor.position() + 1))
        <= extraPathMicros + ParentSelector.MIN_GAIN_MICROS;
  }

  @Override
  public void beforeStart(ClientCallStreamObserver<ChildMessage> requestStream) {
    requests = requestStream;
  }

  @Override
  public synchronized void onNext(ParentMessage message) {
    if (failure != null) {
      return;
    }
    try {
      recordHeartbeat(message);
      addFrames(message);
    } catch (IOException | FormatException e) {
      markFailed(String.valueOf(e.getMessage()));
    }
  }

  private void recordHeartbeat(ParentMessage message) throws IOException {
    Heartbeat heartbeat = message.getHeartbeat();
    if (heartbeat.getPathList().contains(status.name)) {
      throw new IOException("cycle in path=" + heartbeat.getPathList());
    }
    // Its ancestors can take a node as their parent only after it has left them.
    if (heartbeat.getIsRootless() && heartbeat.getReceivedPosition() < status.getPosition()) {
      throw new IOException(
          "it has no path to a root, and only position=" + heartbeat.getReceivedPosition());
    }
    long nowNanos = System.nanoTime();
    if (!lastMessage.hasHeartbeat()) {
      firstMessageNanos = nowNanos;
    }
    if (message.getFramesCount() > 0
        || heartbeat.getIsDegraded()
        || heartbeat.getHeadPosition() <= cursor.position()
        || status.getPosition() < cursor.position()
        || !lastMessage.hasHeartbeat()) {
      lastProgressNanos = nowNanos;
    } else if (nowNanos - lastProgressNanos > FRAME_TIMEOUT.toNanos()) {
      throw new IOException(
          "no frame after position=" + cursor.position() + " for " + FRAME_TIMEOUT);
    }
    lastMessage = message;
    lastFrameNanos = message.getFramesCount() > 0 ? nowNanos : lastFrameNanos;
    queueDelay = queueDelayMeter.measureDelay(heartbeat.getSendNanos(), nowNanos);
    updateStatus();
  }

  private void updateStatus() {
    if (isPrimary && lastMessage.hasHeartbeat()) {
      status.recordParentHeartbeat(lastMessage.getHeartbeat(), linkDelayMicros, queueDelay);
    }
  }

  private void addFrames(ParentMessage message) throws IOException {
    if (message.getFirstPosition() != cursor.position() + 1) {
      throw new IOException("unexpected firstPosition=" + message.getFirstPosition());
    }
    cursor =
        inbox.offerFrames(
            cursor,
            GuardedFrame.decodeAll(
                cursor.position(), message.getFramesList(), message.getVerdictsList()));
    status.recordReceivedPosition(cursor.position());
  }

  @Override
  public synchronized void onError(Throwable error) {
    isRefused = Status.fromThrowable(error).getCode() == Status.Code.RESOURCE_EXHAUSTED;
    markFailed(String.valueOf(error.getMessage()));
  }

  @Override
  public void onCompleted() {
    markFailed("the stream ended");
  }

  private synchronized void markFailed(String reason) {
    if (failure == null) {
      failure = reason;
    }
    inbox.wakeReader();
  }

  void close(String reason) {
    LOG.info("Leaving parent address={}: {}", parent.address(), reason);
    synchronized (this) {
      isPrimary = false;
      markFailed(reason);
    }
    watcher.close();
    channel.shutdownNow();
  }
}
