package io.sablewire.api.write;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.sablewire.changelog.ChangePublisher;
import io.sablewire.changelog.HintCodec;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.Partitions;
import io.sablewire.runtime.AdminSockets;
import io.sablewire.runtime.Token;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.WebSocket;
import io.vertx.ext.web.Router;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HintServerTest {
  private final Vertx vertx = Vertx.vertx();
  private final Token token = Token.generate();
  private final AdminSockets sockets = new AdminSockets(vertx, Optional.empty());
  private final BlockingQueue<HintCodec.Hints> messages = new LinkedBlockingQueue<>();
  private ChangePublisher publisher;
  private HostAndPort address;

  @BeforeEach
  void startServer() {
    HintServer hints = new HintServer();
    Router router = Router.router(vertx);
    hints.registerRoute(router, () -> token);
    publisher = hints.addHints(_ -> List.of());
    int port =
        vertx.createHttpServer().requestHandler(router).listen(0, "127.0.0.1").await().actualPort();
    address = HostAndPort.fromParts("127.0.0.1", port);
  }

  @AfterEach
  void closeServer() {
    vertx.close().await();
  }

  @Test
  void sendsTheOwnedChangesOfATransactionInOneMessage() throws Exception {
    subscribe(Partitions.COUNT / 2);
    List<Change> changes = createChanges(100);

    publisher.publishChanges(changes);

    assertThat(messages.poll(60, SECONDS).changes())
        .isNotEmpty()
        .isEqualTo(
            changes.stream()
                .filter(change -> Partitions.getPartition(change.domain()) < Partitions.COUNT / 2)
                .toList());
  }

  @Test
  void splitsALargeTransactionInOrder() throws Exception {
    subscribe(Partitions.COUNT);
    List<Change> changes = createChanges(10_000);

    publisher.publishChanges(changes);

    List<Change> received = new ArrayList<>();
    while (received.size() < changes.size()) {
      received.addAll(messages.poll(60, SECONDS).changes());
    }
    assertThat(received).isEqualTo(changes);
  }

  @Test
  void refusesAnotherToken() {
    assertThatThrownBy(() -> sockets.connect(address, HintCodec.PATH, Token.generate()).await())
        .hasMessageContaining("401");
  }

  @Test
  void refusesATruncatedMessage() {
    Buffer message =
        HintCodec.encode(new HintCodec.Hints(Instant.EPOCH, createChanges(1))).getFirst();
    for (int length : List.of(0, 7, 10, message.length() - 1)) {
      assertThatThrownBy(() -> HintCodec.decode(message.slice(0, length)))
          .isInstanceOf(InvalidInputException.class);
    }
  }

  private void subscribe(int partitionCount) throws InterruptedException {
    WebSocket socket = sockets.connect(address, HintCodec.PATH, token).await();
    socket.binaryMessageHandler(message -> messages.add(HintCodec.decode(message)));
    BitSet partitions = new BitSet();
    partitions.set(0, partitionCount);
    socket.writeBinaryMessage(Buffer.buffer(partitions.toByteArray()));
    assertThat(messages.poll(60, SECONDS).changes()).isEmpty();
  }

  private static List<Change> createChanges(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                new Change(
                    DnsName.parse("d" + index + ".test"),
                    new DomainVersion(2, index),
                    1,
                    index,
                    Change.Kind.UPDATE_SETTINGS,
                    List.of(),
                    List.of(),
                    List.of("min_ttl")))
        .toList();
  }
}
