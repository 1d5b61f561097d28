package io.sablewire.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.net.HostAndPort;
import io.grpc.Server;
import io.grpc.stub.StreamObserver;
import io.sablewire.core.model.DnsName;
import io.sablewire.runtime.Token;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.StoreGrpc.StoreImplBase;
import io.sablewire.store.proto.StoreRpc.IncompleteDomain;
import io.sablewire.store.proto.StoreRpc.Report;
import io.sablewire.store.proto.StoreRpc.Site;
import io.sablewire.store.proto.StoreRpc.WatchRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Which nodes the status of a position covers, against roots that repeat a scripted report. */
@Timeout(60)
final class SyncStatusTest {
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(30);

  private final StoreTransport transport = new StoreTransport(Token.generate(), null);
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final ScriptedRoot first = new ScriptedRoot("root-1");
  private final ScriptedRoot second = new ScriptedRoot("root-2");

  private final class ScriptedRoot extends StoreImplBase {
    final Server server;
    final HostAndPort address;
    final Site site;
    volatile Report report;

    ScriptedRoot(String name) throws IOException {
      server =
          transport.startServer(
              HostAndPort.fromParts("127.0.0.1", 0), Optional.empty(), List.of(this));
      address = HostAndPort.fromParts("127.0.0.1", server.getPort());
      site = Site.newBuilder().setName(name).setAddress(address.toString()).build();
      setReport(0, 10);
    }

    void setReport(long logId, long position, Site... otherSites) {
      report =
          Report.newBuilder()
              .setLogId(logId)
              .setPosition(position)
              .setSubtreePosition(position)
              .setServingCount(
                  1 + (int) Stream.of(otherSites).filter(ClusterMonitor::isAnswering).count())
              .addSites(markAnswering(site).setPosition(position))
              .addAllSites(List.of(otherSites))
              .build();
    }

    @Override
    public StreamObserver<WatchRequest> watch(StreamObserver<Report> responses) {
      Future<?> task =
          executor.scheduleWithFixedDelay(
              () -> responses.onNext(report), 0, 20, TimeUnit.MILLISECONDS);
      return new StreamObserver<>() {
        @Override
        public void onNext(WatchRequest request) {}

        @Override
        public void onError(Throwable error) {
          onCompleted();
        }

        @Override
        public void onCompleted() {
          task.cancel(false);
        }
      };
    }
  }

  SyncStatusTest() throws IOException {}

  @AfterEach
  void stopRoots() {
    executor.shutdownNow();
    first.server.shutdownNow();
    second.server.shutdownNow();
  }

  @Test
  void coversARootThatOnlyAnotherRootKnowsUntilItIsRetired() throws InterruptedException {
    first.setReport(0, 11, second.site);
    try (StoreClient client = new StoreClient(List.of(first.address), transport)) {
      waitForStatus(client, 11, new SyncStatus(false, 1, 2, 0));

      first.setReport(0, 11);
      waitForStatus(client, 11, new SyncStatus(true, 1, 1, 0));
    }
  }

  @Test
  void ignoresThePositionsOfAPreviousLog() throws InterruptedException {
    first.setReport(1, 5);
    try (StoreClient client = new StoreClient(List.of(first.address, second.address), transport)) {
      waitForStatus(client, 5, new SyncStatus(false, 1, 2, 0));

      assertThat(client.getHeadPosition()).isEqualTo(5);
    }
  }

  @Test
  void waitsForOneDisconnectedRelayUntilItIsUnreachable() throws InterruptedException {
    Site relay = Site.newBuilder().setName("relay").setParent("root-1").build();
    first.setReport(0, 10, markAnswering(relay).build());
    try (StoreClient client = new StoreClient(List.of(first.address), transport)) {
      waitForStatus(client, 10, new SyncStatus(true, 2, 2, 0));
      Stopwatch stopwatch = Stopwatch.createStarted();

      first.setReport(0, 11, relay);

      waitForStatus(client, 11, new SyncStatus(true, 1, 2, 1));
      assertThat(stopwatch.elapsed()).isGreaterThanOrEqualTo(ClusterMonitor.UNREACHABLE_TIMEOUT);
    }
  }

  @Test
  void holdsUpAPinnedDomainAloneAlsoJustAfterItsRelayHasDisconnected() throws InterruptedException {
    DnsName giant = DnsName.parse("giant.test");
    Site.Builder relay = Site.newBuilder().setName("relay").setParent("root-1").setPosition(10);
    relay.getMissingLiveImagesBuilder().addImageIds(1);
    first.setReport(0, 10, markAnswering(relay.build()).build());
    first.report =
        first.report.toBuilder()
            .addIncompleteDomains(
                IncompleteDomain.newBuilder()
                    .setDomain(StoreCodec.encodeDomain(giant))
                    .setPosition(7))
            .build();
    try (StoreClient client = new StoreClient(List.of(first.address), transport)) {
      SyncStatus inSync = new SyncStatus(true, 2, 2, 0);
      waitForStatus(client, 7, inSync);
      assertThat(client.awaitPosition(DnsName.parse("other.test"), 10, LONG_TIMEOUT).join())
          .isEqualTo(inSync);
      assertThat(client.awaitPosition(giant, 7, LONG_TIMEOUT).join()).isEqualTo(inSync);
      assertThat(client.awaitPosition(giant, 8, Duration.ofMillis(50)).join())
          .isEqualTo(new SyncStatus(false, 1, 2, 0));
      assertThat(client.awaitPosition(8, Duration.ZERO).join().isInSync()).isFalse();
      Stopwatch stopwatch = Stopwatch.createStarted();

      first.setReport(0, 10, relay.build());

      assertThat(client.awaitPosition(giant, 8, LONG_TIMEOUT).join())
          .isEqualTo(new SyncStatus(true, 1, 2, 1));
      assertThat(stopwatch.elapsed()).isGreaterThanOrEqualTo(ClusterMonitor.UNREACHABLE_TIMEOUT);
    }
  }

  private static Site.Builder markAnswering(Site site) {
    return site.toBuilder().setIsReachable(true).setIsServing(true);
  }

  private static void waitForStatus(StoreClient client, long position, SyncStatus expected)
      throws InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    SyncStatus status;
    do {
      Thread.sleep(10);
      status = client.awaitPosition(position, Duration.ZERO).join();
    } while (!status.equals(expected) && stopwatch.elapsed().compareTo(LONG_TIMEOUT) < 0);
    assertThat(status).isEqualTo(expected);
  }
}
