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
import org.jspecify.annotations.Nullable;

/**
 * The parent's end of a subscription. Its own thread reads the frame cache at the child's pace, so
 * a slow child holds no memory and delays no other.
 */
final class ChildStream implements StreamObserver<ChildMessage> {
  private static final int MAX_MESSAGE_BYTES = 128 << 10;

  private final ServerStream<ParentMessage> stream;
  private final NodeStatus status;
  private final Subtree subtree;
  private final FrameCache frames;
  private Subtree.@Nullable Child child;

  ChildStream(
      ServerStream<ParentMessage> stream, NodeStatus status, Subtree subtree, FrameCache frames) {
    this.stream = stream;
    this.status = status;
    this.subtree = subtree;
    this.frames = frames;
  }

  @Override
  public void onNext(ChildMessage message) {
    if (child == null && message.hasSubscription()) {
      startStreaming(message.getSubscription());
    }
    if (child != null) {
      subtree.recordReport(child, message.getReport());
    }
  }

  private void startStreaming(Subscription subscription) {
    String name = subscription.getName();
    Subtree.Child newChild =
        new Subtree.Child(name, () -> closeStream("the parent dropped the child"));
    if (!status.isEligibleParent(name) || !subtree.tryAddChild(newChild)) {
      closeStream("the parent is full or not eligible");
      return;
    }
    child = newChild;
    Thread.ofPlatform()
        .name("child-" + name)
        .daemon()
        .start(
            () -> {
              try {
                closeStream(sendFrames(subscription));
              } catch (InterruptedException e) {
                closeStream("the parent is stopping");
              } finally {
                subtree.removeChild(newChild);
              }
            });
  }

  /** Streams until that is impossible, and returns the reason. */
  private String sendFrames(Subscription subscription) throws InterruptedException {
    long position = subscription.getPosition();
    boolean isChecksumPending = position > 0;
    Duration timeout = Duration.ZERO;
    while (status.store.isReady()) {
      long endPosition = Math.max(frames.awaitFrames(position, timeout), status.getPosition());
      if (isChecksumPending && endPosition >= position) {
        isChecksumPending = false;
        byte[] frame = frames.findFrame(position);
        if (frame != null && Frames.getChecksum(frame) != subscription.getFrameChecksum()) {
          return "the nodes have different edge logs at position=" + position;
        }
      }
      ParentMessage.Builder message = ParentMessage.newBuilder().setFirstPosition(position + 1);
      for (int size = 0; position < endPosition && size < MAX_MESSAGE_BYTES; position++) {
        byte[] frame = frames.findFrame(position + 1);
        if (frame == null) {
          return "the parent does not retain the frame after position=" + position;
        }
        message.addFrames(UnsafeByteOperations.unsafeWrap(frame));
        size += frame.length;
      }
      if (!stream.sendMessage(message.setHeartbeat(status.createHeartbeat()).build())) {
        return "the stream is closed";
      }
      timeout = position < endPosition ? Duration.ZERO : Subtree.HEARTBEAT_PERIOD;
    }
    return "the parent stopped serving";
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
    if (child != null) {
      subtree.removeChild(child);
    }
  }
}
