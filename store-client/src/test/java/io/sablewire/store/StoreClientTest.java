package io.sablewire.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.grpc.Server;
import io.grpc.stub.StreamObserver;
import io.sablewire.core.build.StoreReader;
import io.sablewire.runtime.Token;
import io.sablewire.store.proto.StoreGrpc.StoreImplBase;
import io.sablewire.store.proto.StoreRpc.ReadReply;
import io.sablewire.store.proto.StoreRpc.ReadRequest;
import io.sablewire.store.proto.StoreRpc.Report;
import io.sablewire.store.proto.StoreRpc.Site;
import io.sablewire.store.proto.StoreRpc.WatchRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Failover and status aggregation, against scripted roots on real sockets. */
@Timeout(60)
final class StoreClientTest {
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(30);

  private final StoreTransport transport = new StoreTransport(Token.generate(), null);
  private final ScheduledExecutorService executor = Executors.newScheduledThreadPool(2);
  private final PausedTicker ticker = new PausedTicker();
  private final List<FakeRoot> roots = List.of(new FakeRoot("root-1"), new FakeRoot("root-2"));
  private final StoreClient client =
      new StoreClient(
          new ClusterMonitor(
              Lists.transform(roots, FakeRoot::getAddress), transport, null, ticker));

  /** A root with one child. It leaves a read open while it is frozen or behind. */
  private final class FakeRoot extends StoreImplBase {
    final String name;
    final Server server;
    final AtomicInteger answerCount = new AtomicInteger();
    volatile long position = 10;
    volatile long childPosition = 10;
    volatile List<String> adoptedChildren = List.of();
    volatile boolean isFrozen;

    FakeRoot(String name) {
      this.name = name;
      try {
        server =
            transport.startServer(
                HostAndPort.fromParts("127.0.0.1", 0), Optional.empty(), List.of(this));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    HostAndPort getAddress() {
      return HostAndPort.fromParts("127.0.0.1", server.getPort());
    }

    @Override
    public void read(ReadRequest request, StreamObserver<ReadReply> responses) {
      if (!isFrozen && position >= request.getMinPosition()) {
        answerCount.incrementAndGet();
        responses.onNext(ReadReply.newBuilder().setPosition(position).build());
        responses.onCompleted();
      }
    }

    @Override
    public StreamObserver<WatchRequest> watch(StreamObserver<Report> responses) {
      var _ =
          executor.scheduleWithFixedDelay(
              () -> sendReport(responses), 0, 20, TimeUnit.MILLISECONDS);
      return new StreamObserver<>() {
        @Override
        public void onNext(WatchRequest request) {}

        @Override
        public void onError(Throwable error) {}

        @Override
        public void onCompleted() {}
      };
    }

    private void sendReport(StreamObserver<Report> responses) {
      Site site = Site.newBuilder().setIsReachable(true).setIsServing(true).build();
      List<Site> adoptedSites =
          Lists.transform(adoptedChildren, child -> site.toBuilder().setName(child).build());
      if (!isFrozen) {
        ticker.countReport();
        responses.onNext(
            Report.newBuilder()
                .setPosition(position)
                .setSubtreePosition(Math.min(position, childPosition))
                .setServingCount(2 + adoptedSites.size())
                .addSites(site.toBuilder().setName(name).setPosition(position))
                .addSites(site.toBuilder().setName(name + "-child").setPosition(childPosition))
                .addAllSites(adoptedSites)
                .build());
      }
    }
  }

  @BeforeEach
  void waitForReports() {
    assertThat(client.awaitPosition(10, LONG_TIMEOUT).join())
        .isEqualTo(new SyncStatus(true, 4, 4, 0));
  }

  @AfterEach
  void stopRoots() {
    client.close();
    roots.forEach(root -> root.server.shutdownNow());
    executor.shutdownNow();
  }

  @Test
  void leavesADeadRoot() {
    findPreferredRoot().server.shutdownNow();
    assertThat(readPosition(client, 10)).isEqualTo(10);
  }

  @Test
  void leavesAFrozenRoot() {
    findPreferredRoot().isFrozen = true;
    ticker.resumeTicks();
    assertThat(readPosition(client, 10)).isEqualTo(10);
  }

  @Test
  void leavesALaggingRoot() {
    roots.get(1 - roots.indexOf(findPreferredRoot())).position = 11;
    ticker.resumeTicks();
    assertThat(readPosition(client, 11)).isEqualTo(11);
  }

  @Test
  void prefersTheRootWithFewerCallsInProgress() {
    FakeRoot busyRoot = findPreferredRoot();
    // No root has this position, so the read stays open.
    var _ = client.startRead(StoreReader.Query.ofDomains(11, List.of()));
    readPosition(client, 10);
    readPosition(client, 10);
    assertThat(roots.get(1 - roots.indexOf(busyRoot)).answerCount).hasValue(2);
  }

  @Test
  void isInSyncOnlyWhenEveryReachableNodeIs() {
    roots.forEach(root -> root.position = 11);
    roots.get(0).childPosition = 11;
    assertThat(client.awaitPosition(11, Duration.ofSeconds(1)).join())
        .isEqualTo(new SyncStatus(false, 3, 4, 0));
    roots.get(1).isFrozen = true;
    ticker.resumeTicks();
    assertThat(client.awaitPosition(11, LONG_TIMEOUT).join())
        .isEqualTo(new SyncStatus(true, 2, 4, 2));
    roots.get(0).server.shutdownNow();
    assertThat(client.awaitPosition(12, Duration.ofSeconds(1)).join())
        .isEqualTo(new SyncStatus(false, 0, 4, 4));
  }

  @Test
  void waitsForTheChildOfALostRootToReattach() {
    roots.get(0).position = 11;
    roots.get(0).childPosition = 11;
    CompletableFuture<SyncStatus> status = client.awaitPosition(11, LONG_TIMEOUT);
    roots.get(1).server.shutdownNow();
    while (client.listSites().stream().allMatch(Site::getIsReachable)) {
      Thread.onSpinWait();
    }
    roots.get(0).adoptedChildren = List.of("root-2-child");
    ticker.resumeTicks();
    assertThat(status.join()).isEqualTo(new SyncStatus(true, 3, 4, 1));
  }

  @Test
  void reportsAWrongClusterToken() {
    try (StoreClient other =
        new StoreClient(
            List.of(roots.get(0).getAddress()), new StoreTransport(Token.generate(), null))) {
      assertThatThrownBy(() -> readPosition(other, 0))
          .isInstanceOf(StoreUnavailableException.class)
          .hasMessageContaining("--cluster-token-file");
    }
    assertThat(roots.get(0).answerCount).hasValue(0);
  }

  private FakeRoot findPreferredRoot() {
    readPosition(client, 0);
    return roots.get(roots.get(0).answerCount.get() > 0 ? 0 : 1);
  }

  private static long readPosition(StoreClient reader, long minPosition) {
    return reader.read(StoreReader.Query.ofDomains(minPosition, List.of())).position();
  }
}
