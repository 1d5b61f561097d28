package io.sablewire.api.write;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.sablewire.api.http.TestCertificate;
import io.sablewire.changelog.ChangePublisher;
import io.sablewire.changelog.HintCodec;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.Partitions;
import io.sablewire.runtime.AdminSockets;
import io.sablewire.runtime.TlsFiles;
import io.sablewire.runtime.Token;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.WebSocket;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.ext.web.Router;
import java.nio.file.Path;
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
import org.junit.jupiter.api.io.TempDir;

class HintServerTest {
  private final Vertx vertx = Vertx.vertx();
  private final Token token = Token.generate();
  private AdminSockets sockets = new AdminSockets(vertx, Optional.empty());
  private final BlockingQueue<HintCodec.Hints> messages = new LinkedBlockingQueue<>();
  private ChangePublisher publisher;
  private HostAndPort address;

  @BeforeEach
  void startPlainServer() {
    startServer(new HttpServerOptions());
  }

  private void startServer(HttpServerOptions options) {
    HintServer hints = new HintServer();
    Router router = Router.router(vertx);
    hints.registerRoute(router, () -> token);
    publisher = hints.addHints(_ -> List.of());
    int port =
        vertx
            .createHttpServer(options)
            .requestHandler(router)
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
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
    assertDeliveredInOrder(10_000, 10_000);
  }

  /** Each message spans several TLS records. All fit the write queue, so none may be dropped. */
  @Test
  void deliversEveryHintInOrderOverTls(@TempDir Path directory) throws Exception {
    TestCertificate files = TestCertificate.createCertificate(directory);
    Path certificate = Path.of(files.certificatePath());
    sockets =
        new AdminSockets(
            vertx, Optional.of(new TlsFiles(certificate, Path.of(files.keyPath()), certificate)));
    startServer(
        new HttpServerOptions()
            .setSsl(true)
            .setKeyCertOptions(
                new PemKeyCertOptions()
                    .setCertPath(files.certificatePath())
                    .setKeyPath(files.keyPath())));

    assertDeliveredInOrder(4000, 400);
  }

  private void assertDeliveredInOrder(int changeCount, int transactionSize) throws Exception {
    subscribe(Partitions.COUNT);
    List<Change> changes = createChanges(changeCount);

    Lists.partition(changes, transactionSize).forEach(publisher::publishChanges);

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
