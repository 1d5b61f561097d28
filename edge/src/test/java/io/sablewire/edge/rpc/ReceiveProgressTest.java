package io.sablewire.edge.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.stub.StreamObserver;
import io.sablewire.runtime.Token;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.proto.TransferGrpc;
import io.sablewire.store.proto.TransferRpc.FileId;
import io.sablewire.store.proto.TransferRpc.PatchReply;
import io.sablewire.store.proto.TransferRpc.PatchRequest;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class ReceiveProgressTest {
  private static final int HTTP2_FRAME_BYTES = 16 << 10;
  private static final int MESSAGE_BYTES = 64 * HTTP2_FRAME_BYTES;

  @Test
  void reportsThePartsOfOneMessage() throws Exception {
    var service =
        new TransferGrpc.TransferImplBase() {
          @Override
          public void findPatch(PatchRequest request, StreamObserver<PatchReply> responses) {
            ByteString data = ByteString.copyFrom(new byte[MESSAGE_BYTES]);
            responses.onNext(
                PatchReply.newBuilder().setPatch(FileId.newBuilder().setHash(data)).build());
            responses.onCompleted();
          }
        };
    StoreTransport transport = new StoreTransport(Token.generate(), null);
    Server server =
        transport.startServer(
            HostAndPort.fromParts("127.0.0.1", 0), Optional.empty(), List.of(service));
    ManagedChannel channel =
        transport.openChannel(HostAndPort.fromParts("127.0.0.1", server.getPort()));
    AtomicInteger partCount = new AtomicInteger();
    try {
      PatchReply reply =
          TransferGrpc.newBlockingStub(channel)
              .withInterceptors(new ReceiveProgress(partCount::incrementAndGet))
              .findPatch(PatchRequest.getDefaultInstance());

      assertThat(reply.getPatch().getHash().size()).isEqualTo(MESSAGE_BYTES);
      assertThat(partCount).hasValueGreaterThanOrEqualTo(MESSAGE_BYTES / HTTP2_FRAME_BYTES / 2);
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
    }
  }
}
