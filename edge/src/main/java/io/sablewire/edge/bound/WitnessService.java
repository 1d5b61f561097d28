package io.sablewire.edge.bound;

import com.google.common.base.Ticker;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.sablewire.edge.rpc.Calls;
import io.sablewire.store.proto.WitnessGrpc.WitnessImplBase;
import io.sablewire.store.proto.WitnessRpc.WitnessReply;
import io.sablewire.store.proto.WitnessRpc.WitnessRequest;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;

/** Makes this node a witness of any node that asks, whether or not it serves itself. */
public final class WitnessService extends WitnessImplBase {
  private static final int MAX_REQUEST_BYTES = 256;

  private final WitnessTable table =
      new WitnessTable(new SecureRandom().nextLong(), Ticker.systemTicker());

  @Override
  public void updateBound(WitnessRequest request, StreamObserver<WitnessReply> responses) {
    Calls.sendReply(
        responses,
        () ->
            request.getSerializedSize() <= MAX_REQUEST_BYTES
                ? CompletableFuture.completedFuture(table.handleRequest(request))
                : CompletableFuture.failedFuture(
                    Status.INVALID_ARGUMENT
                        .withDescription("The request exceeds maxBytes=" + MAX_REQUEST_BYTES)
                        .asException()));
  }
}
