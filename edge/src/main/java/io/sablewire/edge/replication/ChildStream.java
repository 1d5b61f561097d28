package io.sablewire.edge.replication;

import com.google.common.collect.Comparators;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.sablewire.edge.replica.FrameCache;
import io.sablewire.edge.replica.GuardedFrame;
import io.sablewire.edge.rpc.ServerStream;
import io.sablewire.runtime.Timeouts;
import io.sablewire.store.format.Frames;
import io.sablewire.store.proto.ReplicationRpc.ChildMessage;
import io.sablewire.store.proto.ReplicationRpc.ParentMessage;
import io.sablewire.store.proto.ReplicationRpc.Subscription;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * The parent's end of a subscription. Its own thread reads the frame cache at the child's pace, so
 * a slow child holds no memory and delays no other.
 */
final class ChildStream implements StreamObserver<ChildMessage> {
  private static final int MAX_MESSAGE_BYTES = 128 << 10;

  /** Frames are coalesced so that all children together get 1,000 messages a second per core. */
  private static final Duration INTERVAL_PER_CHILD =
      Duration.ofMillis(1).dividedBy(Runtime.getRuntime().availableProcessors());

  /**
   * A message costs a child more than the edits in it. Beyond {@link #FAR_ROUND_TRIP}, the link's
   * delay hides most of this interval between messages (journal/relay-verdicts.md).
   */
  private static final Duration FAR_INTERVAL = Duration.ofMillis(5);

  private static final Duration FAR_ROUND_TRIP = Duration.ofMillis(15);

  /** A child that lags gets fewer and larger messages, which cost it less. */
  private static final Duration LAGGING_INTERVAL = Duration.ofMillis(10);

  /** A message follows frames within this time, so that the child soon notices a stall. */
  static final Duration FOLLOW_UP_DELAY = Timeouts.scaleMillis(25);

  private final ServerStream<ParentMessage> stream;
  private final NodeStatus status;
  private final Subtree subtree;
  private final FrameCache frames;
  private volatile ChildMessage lastMessage = ChildMessage.getDefaultInstance();
  private @Nullable Sender sender;

  ChildStream(
      ServerStream<ParentMessage> stream, NodeStatus status, Subtree subtree, FrameCache frames) {
    this.stream = stream;
    this.status = status;
    this.subtree = subtree;
    this.frames = frames;
  }

  @Override
  public void onNext(ChildMessage message) {
    lastMessage = message;
    if (sender == null && message.hasSubscription()) {
      startStreaming(message.getSubscription());
    }
    if (sender != null) {
      sender.window.recordReport(
          message.getReceivedPosition(), message.getReport().getPosition(), System.nanoTime());
      subtree.recordReport(sender.child, message.getReport(), message.getDetourMicros());
    }
  }

  private void startStreaming(Subscription subscription) {
    String name = subscription.getName();
    Subtree.Child child =
        new Subtree.Child(name, () -> closeStream("the parent dropped the child"));
    long logId = status.store.getLogId();
    if (!status.isEligibleParent(name)
        || !status.sharesLog(subscription.getLogId(), subscription.getPosition())
        || !subtree.tryAddChild(child, subscription.getMaxSlotCostMicros())) {
      stream.closeStream(
          Status.RESOURCE_EXHAUSTED.withDescription("the parent is full or not eligible"));
      return;
    }
    sender = new Sender(child, subscription, logId);
    Thread.ofPlatform().name("child-" + name).daemon().start(sender);
  }

  private final class Sender implements Runnable {
    final Subtree.Child child;
    final SendWindow window;

    private final Subscription subscription;
    private final long logId;
    // The position of the last frame that was sent.
    private long position;

    Sender(Subtree.Child child, Subscription subscription, long logId) {
      this.logId = logId;
      this.child = child;
      this.subscription = subscription;
      position = subscription.getPosition();
      child.isUnverified = position > status.getPosition() || hasDifferentFrame();
      Duration roundTrip = Duration.of(2L * subscription.getLinkDelayMicros(), ChronoUnit.MICROS);
      window = new SendWindow(roundTrip);
    }

    @Override
    public void run() {
      try {
        closeStream(sendMessages());
      } catch (InterruptedException e) {
        closeStream("the parent is stopping");
      } finally {
        subtree.removeChild(child);
      }
    }

    private Duration getMinInterval() {
      Duration roundTrip = Duration.of(2L * lastMessage.getLinkDelayMicros(), ChronoUnit.MICROS);
      return roundTrip.compareTo(FAR_ROUND_TRIP) > 0 ? FAR_INTERVAL : Duration.ZERO;
    }

    private boolean hasDifferentFrame() {
      byte[] frame = frames.findFrame(subscription.getPosition());
      return frame != null && Frames.getChecksum(frame) != subscription.getFrameChecksum();
    }

    /** Streams until that is impossible, and returns the reason. */
    private String sendMessages() throws InterruptedException {
      long heartbeatDueNanos = System.nanoTime();
      while (status.store.isReady()) {
        boolean isLagging = lastMessage.getIsLagging();
        Duration timeout = Duration.ofNanos(heartbeatDueNanos - System.nanoTime());
        long endPosition = Math.max(frames.awaitFrames(position, timeout), status.getPosition());
        if (child.isUnverified && endPosition >= position) {
          if (hasDifferentFrame()) {
            status.recordLoss(logId, position);
            return "the nodes have different edge logs at position=" + position;
          }
          child.isUnverified = false;
          subtree.publishChange();
        }
        ParentMessage.Builder message = ParentMessage.newBuilder().setFirstPosition(position + 1);
        int byteCount = 0;
        while (position < endPosition
            && byteCount < MAX_MESSAGE_BYTES
            && window.hasRoom(isLagging)) {
          GuardedFrame frame = frames.findGuardedFrame(position + 1);
          if (frame == null) {
            return "the parent does not retain the frame after position=" + position;
          }
          message.addFrames(UnsafeByteOperations.unsafeWrap(frame.bytes()));
          message.addVerdicts(UnsafeByteOperations.unsafeWrap(frame.encodeVerdict()));
          window.recordFrame(++position, frame.bytes().length);
          byteCount += frame.bytes().length;
        }
        if (status.store.getLogId() != logId) {
          return "the parent has left logId=" + logId;
        }
        if (byteCount > 0 || System.nanoTime() - heartbeatDueNanos >= 0) {
          message.setHeartbeat(status.createHeartbeat()).setIsDisplaced(child.isDisplaced);
          message.setIsStalled(
              byteCount == 0
                  && position >= endPosition
                  && status.lagTracker.getLag(position).compareTo(FOLLOW_UP_DELAY) > 0);
          if (!stream.sendMessage(message.build())) {
            return "the stream is closed";
          }
          heartbeatDueNanos =
              System.nanoTime()
                  + (byteCount > 0 ? FOLLOW_UP_DELAY : Subtree.HEARTBEAT_PERIOD).toNanos();
        }
        if (byteCount < MAX_MESSAGE_BYTES) {
          Thread.sleep(
              isLagging || position < endPosition
                  ? LAGGING_INTERVAL
                  : Comparators.max(
                      getMinInterval(),
                      INTERVAL_PER_CHILD.multipliedBy(subtree.getChildCount() - 1L)));
        }
      }
      return "the parent stopped serving";
    }
  }

  private void closeStream(String reason) {
    stream.closeStream(Status.UNAVAILABLE.withDescription(reason));
  }

  @Override
  public void onError(Throwable error) {
    onCompleted();
  }

  @Override
  public void onCompleted() {
    stream.closeStream(Status.OK);
    if (sender != null) {
      subtree.removeChild(sender.child);
    }
  }
}
