package io.sablewire.edge.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Channel;
import io.grpc.StatusRuntimeException;
import io.sablewire.edge.replica.FrameCache;
import io.sablewire.edge.replica.GuardedFrame;
import io.sablewire.edge.replica.LogCursor;
import io.sablewire.runtime.Timeouts;
import io.sablewire.store.format.Frames;
import io.sablewire.store.proto.ReplicationGrpc;
import io.sablewire.store.proto.ReplicationRpc.FramesReply;
import io.sablewire.store.proto.ReplicationRpc.FramesRequest;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Both ends of the call by which a root reads another root. {@link BackupFeed} calls it too. */
final class PeerFrames {
  private static final Logger LOG = LoggerFactory.getLogger(PeerFrames.class);
  static final Duration CALL_TIMEOUT = Timeouts.scaleMillis(1000);
  private static final int MAX_REPLY_BYTES = 1 << 20;

  private PeerFrames() {}

  /** Returns the intact frames that follow {@code cursor}, or none if the call fails. */
  static List<byte[]> readFrames(Channel peer, LogCursor cursor) {
    FramesRequest request =
        FramesRequest.newBuilder()
            .setPosition(cursor.position())
            .setFrameChecksum(cursor.frameChecksum())
            .build();
    try {
      FramesReply reply =
          ReplicationGrpc.newBlockingStub(peer).withDeadlineAfter(CALL_TIMEOUT).readFrames(request);
      return reply.getFramesList().stream()
          .map(ByteString::toByteArray)
          .takeWhile(Frames::isIntact)
          .toList();
    } catch (StatusRuntimeException e) {
      LOG.warn("Cannot read frames from root={}: {}", peer.authority(), e.getMessage());
      return List.of();
    }
  }

  /** Waits up to {@link Upstream#POLL_TIMEOUT} for the first frame. */
  static FramesReply createReply(FrameCache cache, FramesRequest request) {
    FramesReply.Builder reply = FramesReply.newBuilder();
    long position = request.getPosition();
    try {
      cache.awaitFrames(position, Upstream.POLL_TIMEOUT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    byte[] frame = cache.findFrame(position);
    if (frame != null && Frames.getChecksum(frame) == request.getFrameChecksum()) {
      int byteCount = 0;
      GuardedFrame next;
      while (byteCount < MAX_REPLY_BYTES && (next = cache.findGuardedFrame(++position)) != null) {
        reply.addFrames(UnsafeByteOperations.unsafeWrap(next.bytes()));
        reply.addVerdicts(UnsafeByteOperations.unsafeWrap(next.encodeVerdict()));
        byteCount += next.bytes().length;
      }
    }
    return reply.build();
  }
}
