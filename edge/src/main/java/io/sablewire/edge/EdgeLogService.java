package io.sablewire.edge;

import com.google.common.base.Throwables;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.rpc.ServerStream;
import io.sablewire.store.EdgeLogWriter;
import io.sablewire.store.proto.EdgeLogGrpc.EdgeLogImplBase;
import io.sablewire.store.proto.StoreRpc.AppendReply;
import io.sablewire.store.proto.StoreRpc.AppendRequest;
import io.sablewire.store.proto.StoreRpc.AppliedPosition;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** Appends the builders' entries to the edge log. Only roots have this service. */
final class EdgeLogService extends EdgeLogImplBase {
  private final EdgeLogWriter writer;
  private final VerdictReader verdicts;

  EdgeLogService(EdgeLogWriter writer, EdgeStore store) {
    this.writer = writer;
    verdicts = new VerdictReader(store);
  }

  @Override
  public StreamObserver<AppendRequest> append(StreamObserver<AppendReply> responses) {
    ServerStream<AppendReply> stream = new ServerStream<>(responses);
    Map<Long, CompletableFuture<Long>> openAppends = new ConcurrentHashMap<>();
    AtomicBoolean isClosed = new AtomicBoolean();
    return new StreamObserver<>() {
      @Override
      public void onNext(AppendRequest request) {
        AppendReply.Builder reply = AppendReply.newBuilder().setRequestId(request.getRequestId());
        AppliedPosition before = verdicts.store().getAppliedPosition();
        CompletableFuture<Long> append = writer.appendEntries(request.getEntriesList());
        openAppends.put(reply.getRequestId(), append);
        var _ =
            append.whenComplete(
                (position, error) -> {
                  openAppends.remove(reply.getRequestId());
                  if (error != null) {
                    closeStream(Throwables.getRootCause(error).toString());
                  } else if (request.getNeedsVerdict()) {
                    verdicts.addVerdict(reply.setPosition(position), before, stream::queueMessage);
                  } else {
                    stream.queueMessage(reply.setPosition(position).build());
                  }
                });
      }

      @Override
      public void onError(Throwable error) {
        closeStream("The builder cancelled the stream");
      }

      @Override
      public void onCompleted() {
        closeStream("The builder ended the stream");
      }

      // The builder sends the open appends again, so those that are still queued are dropped.
      private void closeStream(String reason) {
        if (isClosed.compareAndSet(false, true)) {
          stream.closeStream(Status.UNAVAILABLE.withDescription(reason));
          openAppends.values().forEach(append -> append.cancel(false));
        }
      }
    };
  }
}
