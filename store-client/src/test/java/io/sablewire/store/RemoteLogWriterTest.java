package io.sablewire.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.sablewire.runtime.Token;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.EdgeLogGrpc.EdgeLogImplBase;
import io.sablewire.store.proto.StoreGrpc.StoreImplBase;
import io.sablewire.store.proto.StoreRpc.AppendReply;
import io.sablewire.store.proto.StoreRpc.AppendRequest;
import io.sablewire.store.proto.StoreRpc.LogEntry;
import io.sablewire.store.proto.StoreRpc.Report;
import io.sablewire.store.proto.StoreRpc.WatchRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Root selection, failover and the bulk window, against scripted roots on real sockets. */
@Timeout(60)
final class RemoteLogWriterTest {
  private final Token clusterToken = Token.generate();
  private final StoreTransport transport = new StoreTransport(clusterToken, null);
  private final ScheduledExecutorService executor = Executors.newScheduledThreadPool(2);
  private final Token appendToken = Token.generate();
  private final AtomicLong position = new AtomicLong();
  // Excludes barriers: the probe that loses may be appended after the batches.
  private final AtomicLong lastBatchPosition = new AtomicLong();
  private final PausedTicker ticker = new PausedTicker();
  private final List<FakeRoot> roots =
      Stream.generate(FakeRoot::new)
          .limit(3)
          .sorted(Comparator.comparing(root -> root.getAddress().toString()))
          .toList();
  private final ClusterMonitor monitor =
      new ClusterMonitor(Lists.transform(roots, FakeRoot::getAddress), transport, null, ticker);
  private final List<RemoteLogWriter> writers = new ArrayList<>();

  /** Records the entries that arrive, and holds their replies while it is stalled. */
  private final class FakeRoot extends EdgeLogImplBase {
    final Server server;
    final List<String> receivedEntries = new CopyOnWriteArrayList<>();
    volatile boolean isSilent;
    volatile AppendReply verdict = AppendReply.getDefaultInstance();

    /** A stream fails when this entry arrives on it. */
    volatile String refusedEntry;

    private final List<Runnable> heldReplies = new ArrayList<>();
    private boolean isStalled;

    FakeRoot() {
      StoreImplBase store =
          new StoreImplBase() {
            @Override
            public StreamObserver<WatchRequest> watch(StreamObserver<Report> responses) {
              var _ =
                  executor.scheduleWithFixedDelay(
                      () -> sendReport(responses), 0, 20, TimeUnit.MILLISECONDS);
              return createObserver(_ -> {});
            }
          };
      try {
        server =
            transport.startServer(
                HostAndPort.fromParts("127.0.0.1", 0),
                Optional.empty(),
                List.of(StoreTransport.requireAppendToken(this, appendToken), store));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    HostAndPort getAddress() {
      return HostAndPort.fromParts("127.0.0.1", server.getPort());
    }

    private void sendReport(StreamObserver<Report> responses) {
      if (!isSilent) {
        ticker.countReport();
        responses.onNext(Report.newBuilder().setServingCount(1).build());
      }
    }

    synchronized void setStalled(boolean stalls) {
      isStalled = stalls;
      if (!stalls) {
        heldReplies.forEach(Runnable::run);
        heldReplies.clear();
      }
    }

    @Override
    public StreamObserver<AppendRequest> append(StreamObserver<AppendReply> responses) {
      ((ServerCallStreamObserver<AppendReply>) responses).setOnCancelHandler(() -> {});
      AtomicBoolean isFailed = new AtomicBoolean();
      return createObserver(
          request -> {
            if (isFailed.get()) {
              return;
            }
            if (request.getEntriesList().stream()
                .anyMatch(entry -> describeEntry(entry).equals(refusedEntry))) {
              isFailed.set(true);
              responses.onError(Status.UNAVAILABLE.withDescription("queue is full").asException());
            } else {
              handleRequest(request, responses);
            }
          });
    }

    private synchronized void handleRequest(
        AppendRequest request, StreamObserver<AppendReply> responses) {
      request.getEntriesList().forEach(entry -> receivedEntries.add(describeEntry(entry)));
      boolean hasBatch =
          request.getEntriesList().stream()
              .anyMatch(entry -> !describeEntry(entry).equals("barrier"));
      heldReplies.add(
          () -> {
            long requestPosition = position.incrementAndGet();
            if (hasBatch) {
              lastBatchPosition.set(requestPosition);
            }
            responses.onNext(
                verdict.toBuilder()
                    .setRequestId(request.getRequestId())
                    .setPosition(requestPosition)
                    .build());
          });
      setStalled(isStalled);
    }

    List<String> listBatches() {
      return receivedEntries.stream().filter(entry -> !entry.equals("barrier")).toList();
    }
  }

  @BeforeEach
  void waitForRoots() throws InterruptedException {
    waitUntil(() -> monitor.getSelector().listAppendRoots().size() == roots.size());
  }

  @AfterEach
  void stopAll() {
    writers.forEach(EdgeLogWriter::close);
    monitor.close();
    executor.shutdownNow();
    roots.forEach(root -> root.server.shutdownNow());
  }

  @Test
  void listsTheRootsInTheOrderOfTheirAddresses() {
    assertThat(Lists.transform(monitor.getSelector().listAppendRoots(), root -> root.address))
        .isEqualTo(Lists.transform(roots, FakeRoot::getAddress));
  }

  @ParameterizedTest
  @ValueSource(strings = {"killed", "paused", "cut off from Kafka"})
  void sendsOpenAppendsToAnotherRootInOrder(String fault) throws InterruptedException {
    EdgeLogWriter writer = openWriter(Duration.ofSeconds(50));
    roots.forEach(root -> root.setStalled(true));
    var _ = appendBatch(writer, "a.test", 1, 1);
    var _ = appendBatch(writer, "a.test", 2, 100);
    CompletableFuture<Long> last = appendBatch(writer, "a.test", 3, 1);
    waitUntil(() -> roots.stream().anyMatch(root -> root.listBatches().size() == 3));
    FakeRoot failedRoot =
        roots.stream().filter(root -> root.listBatches().size() == 3).findFirst().orElseThrow();
    if (fault.equals("killed")) {
      failedRoot.server.shutdownNow();
    }
    failedRoot.isSilent = fault.equals("paused");
    ticker.resumeTicks();
    List<FakeRoot> otherRoots = roots.stream().filter(root -> !root.equals(failedRoot)).toList();
    otherRoots.forEach(root -> root.setStalled(false));

    assertThat(last.join()).isEqualTo(lastBatchPosition.get());
    assertThat(Lists.transform(otherRoots, FakeRoot::listBatches))
        .contains(List.of("a.test./1", "frame", "a.test./3"));
  }

  @Test
  void sendsOnlyBarriersToOtherRootsWhileKafkaStalls() throws InterruptedException {
    EdgeLogWriter writer = openWriter(Duration.ofSeconds(50));
    roots.forEach(root -> root.setStalled(true));
    CompletableFuture<Long> append = appendBatch(writer, "a.test", 1, 1);
    waitUntil(() -> roots.stream().noneMatch(root -> root.receivedEntries.isEmpty()));

    assertThat(roots.stream().flatMap(root -> root.receivedEntries.stream()))
        .containsExactlyInAnyOrder("a.test./1", "barrier", "barrier");
    roots.forEach(root -> root.setStalled(false));
    assertThat(append.join()).isPositive();
  }

  @Test
  void letsOtherDomainsPassAFullBulkWindow() throws InterruptedException {
    EdgeLogWriter writer = openWriter(Duration.ofSeconds(50));
    roots.forEach(root -> root.setStalled(true));
    var _ = appendBatch(writer, "giant.test", 1, 8000);
    CompletableFuture<Long> giantEdit = appendBatch(writer, "giant.test", 2, 1);
    var _ = appendBatch(writer, "a.test", 1, 1);
    FakeRoot root = roots.getFirst();
    waitUntil(() -> root.listBatches().contains("a.test./1"));

    assertThat(root.listBatches()).hasSize(9 + 1).endsWith("frame", "a.test./1");
    root.setStalled(false);
    assertThat(giantEdit.join()).isPositive();
    assertThat(root.listBatches()).hasSize(17 + 2).endsWith("frame", "giant.test./2");
  }

  @Test
  void holdsSmallBatchesBeyondTheWindowAndKeepsTheirOrder() throws InterruptedException {
    EdgeLogWriter writer = openWriter(Duration.ofSeconds(50));
    roots.forEach(root -> root.setStalled(true));
    List<String> expectedEntries = new ArrayList<>();
    for (int batchId = 1; batchId <= 400; batchId++) {
      var _ = appendBatch(writer, "a.test", batchId, 10);
      expectedEntries.add("a.test./" + batchId);
    }
    CompletableFuture<Long> last = appendBatch(writer, "a.test", 401, 100);
    expectedEntries.add("frame");
    var _ = appendBatch(writer, "b.test", 1, 100);
    FakeRoot root = roots.getFirst();
    waitUntil(() -> root.listBatches().contains("frame"));

    assertThat(root.listBatches()).hasSizeBetween(190, 210).containsOnlyOnce("frame");
    root.receivedEntries.remove("frame");
    root.setStalled(false);
    assertThat(last.join()).isPositive();
    assertThat(root.listBatches()).isEqualTo(expectedEntries);
  }

  @Test
  void failsWithTheLastErrorAfterTheTimeoutAndRecovers() {
    roots.forEach(root -> root.refusedEntry = "a.test./1");
    EdgeLogWriter writer = openWriter(Duration.ofSeconds(2));
    assertThatThrownBy(appendBatch(writer, "a.test", 1, 1)::join)
        .hasCauseInstanceOf(StoreUnavailableException.class)
        .hasMessageContaining("queue is full");

    // If the writer kept resending the expired entry, every new stream would fail.
    assertThat(appendBatch(writer, "b.test", 1, 1).join()).isPositive();
    assertThat(roots.stream().flatMap(root -> root.listBatches().stream()))
        .containsOnly("b.test./1");
  }

  @Test
  void cannotAppendWithTheClusterTokenAlone() {
    writers.add(new RemoteLogWriter(monitor, clusterToken, Duration.ofSeconds(2), _ -> true));
    assertThatThrownBy(appendBatch(writers.getLast(), "a.test", 1, 1)::join)
        .hasMessageContaining("--append-token-file is wrong");
    assertThat(roots).allMatch(root -> root.receivedEntries.isEmpty());
  }

  @Test
  void failsOpenAppendsWhenClosed() {
    EdgeLogWriter writer = openWriter(Duration.ofSeconds(50));
    roots.forEach(root -> root.setStalled(true));
    CompletableFuture<Long> open = appendBatch(writer, "a.test", 1, 8000);
    writer.close();
    assertThat(open).isCompletedExceptionally();
    assertThat(writer.appendBarrier()).isCompletedExceptionally();
  }

  @ParameterizedTest
  @CsvSource({"7, true, true", "7, false, false", "6, true, false"})
  void reportsAcceptanceOnlyFromAVerdictOfTheCurrentLog(
      long logId, boolean isAccepted, boolean expected) {
    roots.forEach(
        root ->
            root.verdict =
                AppendReply.newBuilder().setLogId(logId).setIsAccepted(isAccepted).build());
    AppendVerdict verdict =
        openWriter(Duration.ofSeconds(50))
            .appendForVerdict(
                List.of(TestBatches.createBatch("a.test", 1, TestBatches.createPuts(1, 1, 10))))
            .join();
    assertThat(verdict.isAccepted()).isEqualTo(expected);
    assertThat(verdict.position()).isPositive();
  }

  private RemoteLogWriter openWriter(Duration appendTimeout) {
    writers.add(
        new RemoteLogWriter(
            monitor, appendToken, appendTimeout, applied -> applied.getLogId() >= 7));
    return writers.getLast();
  }

  private static CompletableFuture<Long> appendBatch(
      EdgeLogWriter writer, String domain, long batchId, int kilobytes) {
    return writer.append(
        List.of(
            TestBatches.createBatch(domain, batchId, TestBatches.createPuts(1, kilobytes, 1000))));
  }

  private static String describeEntry(LogEntry entry) {
    if (entry.hasFrame()) {
      return "frame";
    }
    return Frames.parseRecord(entry.getPayload()).getBatchesList().stream()
        .map(StoreCodec::decodeBatch)
        .map(batch -> batch.domain() + "/" + batch.batchId())
        .findFirst()
        .orElse("barrier");
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }

  private static <T> StreamObserver<T> createObserver(Consumer<T> consumer) {
    return new StreamObserver<>() {
      @Override
      public void onNext(T message) {
        consumer.accept(message);
      }

      @Override
      public void onError(Throwable error) {}

      @Override
      public void onCompleted() {}
    };
  }
}
