package io.sablewire.edge.replication;

import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import io.sablewire.edge.replica.LogCursor;
import io.sablewire.runtime.Timeouts;
import io.sablewire.store.format.Frames;
import io.sablewire.store.proto.ReplicationGrpc;
import io.sablewire.store.proto.ReplicationRpc.ChildMessage;
import io.sablewire.store.proto.ReplicationRpc.ParentMessage;
import io.sablewire.store.proto.ReplicationRpc.Subscription;
import io.sablewire.store.proto.StoreRpc.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One subscription to a parent: frames come down it, and reports go up. */
final class ParentLink implements ClientResponseObserver<ChildMessage, ParentMessage> {
  private static final Duration SILENCE_TIMEOUT = Timeouts.scaleMillis(1200);
  private static final Duration FIRST_MESSAGE_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_QUEUED_MESSAGES = 16;

  final HostAndPort address;
  final ManagedChannel channel;

  private final NodeStatus status;
  private final Subscription subscription;
  private final Subtree.Watcher watcher;
  private final QueueDelayMeter queueDelay = new QueueDelayMeter();
  // Flow control bounds the messages; an empty element marks the end of the stream.
  private final BlockingQueue<Optional<ParentMessage>> messages =
      new ArrayBlockingQueue<>(MAX_QUEUED_MESSAGES + 1);
  private @Nullable ClientCallStreamObserver<ChildMessage> requests;
  private volatile String endReason = "the stream ended";
  private boolean isSubscribed;
  private long deadlineNanos = System.nanoTime() + FIRST_MESSAGE_TIMEOUT.toNanos();
  private LogCursor cursor;

  ParentLink(
      ParentSelector.Candidate parent, LogCursor cursor, NodeStatus status, Subtree subtree) {
    this.address = parent.address();
    this.channel = parent.channel();
    this.cursor = cursor;
    this.status = status;
    subscription = createSubscription(status, cursor);
    var _ = ReplicationGrpc.newStub(channel).replicate(this);
    watcher = subtree.addWatcher(this::sendReport);
    watcher.requestPosition(Long.MAX_VALUE);
  }

  static Subscription createSubscription(NodeStatus status, LogCursor cursor) {
    return Subscription.newBuilder()
        .setName(status.name)
        .setPosition(cursor.position())
        .setFrameChecksum(cursor.frameChecksum())
        .build();
  }

  /** Runs under the subtree's lock. A report that does not fit is superseded by the next. */
  private void sendReport(Report report) {
    ClientCallStreamObserver<ChildMessage> stream = requireNonNull(requests);
    ChildMessage.Builder message = ChildMessage.newBuilder().setReport(report);
    if (!isSubscribed) {
      isSubscribed = true;
      stream.onNext(message.setSubscription(subscription).build());
    } else if (stream.isReady()) {
      stream.onNext(message.build());
    }
  }

  /**
   * Returns the frames that have arrived after {@code expectedCursor}.
   *
   * @throws IOException if the link must be replaced
   */
  List<byte[]> receiveFrames(LogCursor expectedCursor) throws IOException, InterruptedException {
    if (!cursor.equals(expectedCursor)) {
      throw new IOException("the replica moved to position=" + expectedCursor.position());
    }
    List<byte[]> frames = new ArrayList<>();
    Optional<ParentMessage> message =
        messages.poll(Upstream.POLL_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    if (message == null && System.nanoTime() - deadlineNanos > 0) {
      throw new IOException("no message for " + SILENCE_TIMEOUT);
    }
    int messageCount = 0;
    while (message != null) {
      addFrames(message.orElseThrow(() -> new IOException(endReason)), frames);
      messageCount++;
      message = messages.poll();
    }
    if (messageCount > 0) {
      deadlineNanos = System.nanoTime() + SILENCE_TIMEOUT.toNanos();
      requireNonNull(requests).request(messageCount);
    }
    return frames;
  }

  private void addFrames(ParentMessage message, List<byte[]> frames) throws IOException {
    if (message.getHeartbeat().getPathList().contains(status.name)) {
      throw new IOException("cycle in path=" + message.getHeartbeat().getPathList());
    }
    if (message.getFirstPosition() != cursor.position() + 1) {
      throw new IOException("unexpected firstPosition=" + message.getFirstPosition());
    }
    status.recordParentHeartbeat(
        message.getHeartbeat(),
        queueDelay.measureDelay(message.getHeartbeat().getSendNanos(), System.nanoTime()));
    for (ByteString bytes : message.getFramesList()) {
      byte[] frame = bytes.toByteArray();
      if (!Frames.isIntact(frame)) {
        throw new IOException("wrong checksum after position=" + cursor.position());
      }
      frames.add(frame);
      cursor = cursor.advance(frame);
    }
  }

  @Override
  public void beforeStart(ClientCallStreamObserver<ChildMessage> requestStream) {
    requests = requestStream;
    requestStream.disableAutoRequestWithInitial(MAX_QUEUED_MESSAGES);
  }

  @Override
  public void onNext(ParentMessage message) {
    messages.add(Optional.of(message));
  }

  @Override
  public void onError(Throwable error) {
    endReason = String.valueOf(error.getMessage());
    onCompleted();
  }

  @Override
  public void onCompleted() {
    messages.add(Optional.empty());
  }

  void close() {
    watcher.close();
    channel.shutdownNow();
  }
}
