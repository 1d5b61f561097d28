package io.sablewire.edge.replication;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.sablewire.edge.replica.FrameCache;
import io.sablewire.edge.rpc.ServerStream;
import io.sablewire.store.format.Frames;
import io.sablewire.store.proto.ReplicationRpc.ChildMessage;
import io.sablewire.store.proto.ReplicationRpc.ParentMessage;
import io.sablewire.store.proto.ReplicationRpc.Subscription;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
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

  private static final Duration LAGGING_POLL_INTERVAL = Duration.ofMillis(10);

  private final ServerStream<ParentMessage> stream;
  private final NodeStatus status;
  private final Subtree subtree;
  private final FrameCache frames;
  private final PriorityLog priorityLog;
  private volatile ChildMessage lastMessage = ChildMessage.getDefaultInstance();
  private @Nullable Sender sender;

  ChildStream(
      ServerStream<ParentMessage> stream,
      NodeStatus status,
      Subtree subtree,
      FrameCache frames,
      PriorityLog priorityLog) {
    this.stream = stream;
    this.status = status;
    this.subtree = subtree;
    this.frames = frames;
    this.priorityLog = priorityLog;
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
    // The last positions whose frame, and whose priority batches, were sent.
    private long position;
    private long priorityPosition;

    Sender(Subtree.Child child, Subscription subscription, long logId) {
      this.logId = logId;
      this.child = child;
      this.subscription = subscription;
      position = subscription.getPosition();
      child.isUnverified = position > status.getPosition() || hasDifferentFrame();
      window =
          new SendWindow(Duration.of(2L * subscription.getLinkDelayMicros(), ChronoUnit.MICROS));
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

    private boolean hasDifferentFrame() {
      byte[] frame = frames.findFrame(subscription.getPosition());
      return frame != null && Frames.getChecksum(frame) != subscription.getFrameChecksum();
    }

    /** Streams until that is impossible, and returns the reason. */
    private String sendMessages() throws InterruptedException {

      long heartbeatDueNanos = System.nanoTime();
      while (status.store.isReady()) {
        boolean isLagging = lastMessage.getIsLagging();
        Duration timeout =
            isLagging ? Duration.ZERO : Duration.ofNanos(heartbeatDueNanos - System.nanoTime());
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
          byte[] frame = frames.findFrame(position + 1);
          if (frame == null) {
            return "the parent does not retain the frame after position=" + position;
          }
          message.addFrames(UnsafeByteOperations.unsafeWrap(frame));
          window.recordFrame(++position, frame.length);
          byteCount += frame.length;
        }
        if (isLagging && !child.isUnverified) {
          byteCount += addPriorityFrames(message);
        }
        if (status.store.getLogId() != logId) {
          return "the parent has left logId=" + logId;
        }
        if (byteCount > 0 || System.nanoTime() - heartbeatDueNanos >= 0) {
          message.setHeartbeat(status.createHeartbeat()).setIsDisplaced(child.isDisplaced);
          if (!stream.sendMessage(message.build())) {
            return "the stream is closed";
          }
          heartbeatDueNanos = System.nanoTime() + Subtree.HEARTBEAT_PERIOD.toNanos();
        }
        if (byteCount < MAX_MESSAGE_BYTES) {
          Thread.sleep(
              isLagging || position < endPosition
                  ? LAGGING_POLL_INTERVAL
                  : INTERVAL_PER_CHILD.multipliedBy(subtree.getChildCount() - 1L));
        }
      }
      return "the parent stopped serving";
    }

    /** Returns the number of bytes that it added. */
    private int addPriorityFrames(ParentMessage.Builder message) {
      priorityPosition = Math.max(priorityPosition, lastMessage.getReport().getPosition());
      int byteCount = 0;
      Map.Entry<Long, byte[]> record;
      while (byteCount < MAX_MESSAGE_BYTES
          && (record = priorityLog.findNextRecord(priorityPosition)) != null) {
        priorityPosition = record.getKey();
        byte[] frame = Frames.encodeFrame(record.getValue());
        message
            .addPriorityFramesBuilder()
            .setPosition(priorityPosition)
            .setFrame(UnsafeByteOperations.unsafeWrap(frame));
        byteCount += frame.length;
      }
      return byteCount;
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
