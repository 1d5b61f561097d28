package io.sablewire.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import io.grpc.BindableService;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.stub.StreamObserver;
import io.sablewire.runtime.Token;
import io.sablewire.store.DrainProof;
import io.sablewire.store.StoreClient;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.StoreUnavailableException;
import io.sablewire.store.proto.DrainGrpc;
import io.sablewire.store.proto.StoreRpc.DrainReply;
import io.sablewire.store.proto.StoreRpc.DrainRequest;
import io.sablewire.store.proto.StoreRpc.Site;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DrainSwitchTest {
  private static final HostAndPort ADVERTISED_ADDRESS = HostAndPort.fromParts("edge-1.test", 7000);

  private final StoreTransport transport = new StoreTransport(Token.generate(), null);
  private final Token drainToken = Token.generate();
  private final List<Server> servers = new ArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(Server::shutdownNow);
  }

  /** A relay has reported its own address under the name edge-1. */
  @Test
  void refusesARequestThatWasSentToAnotherAddress(@TempDir Path directory) throws IOException {
    DrainSwitch drainSwitch = new DrainSwitch("edge-1", ADVERTISED_ADDRESS, drainToken, directory);
    DrainRequest received = receiveRequestAtAnotherAddress();
    assertThat(received.toString()).doesNotContain(drainToken.value());
    ManagedChannel channel = transport.openChannel(startServer(drainSwitch));
    try {
      var stub = DrainGrpc.newBlockingStub(channel).withDeadlineAfter(Duration.ofMinutes(1));
      assertThatThrownBy(() -> stub.setDrained(received))
          .hasMessageStartingWith("PERMISSION_DENIED");
      assertThat(drainSwitch.isDrained()).isFalse();

      Token proof = DrainProof.computeProof(drainToken, ADVERTISED_ADDRESS, true);
      var _ = stub.setDrained(received.toBuilder().addProofs(proof.value()).build());
      assertThat(drainSwitch.isDrained()).isTrue();
    } finally {
      channel.shutdownNow();
    }
  }

  private DrainRequest receiveRequestAtAnotherAddress() throws IOException {
    CompletableFuture<DrainRequest> received = new CompletableFuture<>();
    HostAndPort address =
        startServer(
            new DrainGrpc.DrainImplBase() {
              @Override
              public void setDrained(DrainRequest request, StreamObserver<DrainReply> responses) {
                received.complete(request);
                responses.onNext(DrainReply.getDefaultInstance());
                responses.onCompleted();
              }
            });
    Site site = Site.newBuilder().setName("edge-1").setAddress(address.toString()).build();
    try (StoreClient client = new StoreClient(List.of(address), transport)) {
      // The first call of a JVM can exceed the client's timeout.
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptionsInstanceOf(StoreUnavailableException.class)
          .untilAsserted(() -> client.setDrained(site, true, List.of(drainToken)));
    }
    return received.join();
  }

  private HostAndPort startServer(BindableService service) throws IOException {
    servers.add(
        transport.startServer(
            HostAndPort.fromParts("127.0.0.1", 0), Optional.empty(), List.of(service)));
    return HostAndPort.fromParts("127.0.0.1", servers.getLast().getPort());
  }
}
