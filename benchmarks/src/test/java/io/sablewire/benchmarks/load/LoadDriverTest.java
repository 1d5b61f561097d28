package io.sablewire.benchmarks.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.benchmarks.data.Dataset;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.load.ChangeWriter.Outcome;
import io.sablewire.benchmarks.load.Findings.Kind;
import io.sablewire.benchmarks.load.LatencySeries.Summary;
import io.sablewire.benchmarks.load.LatencySeries.Window;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Checks that the driver reports each kind of misbehavior of a system under test. */
@Timeout(60)
final class LoadDriverTest {
  private static final SeededZone ZONE = new Dataset(1, 1).defineZone("test", 3);
  private static final CompletableFuture<Outcome> SAVED =
      CompletableFuture.completedFuture(new Outcome(null, false));
  private static final int CHANGE_COUNT = 5;
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(30);

  private final List<FakeEdge> edges = new ArrayList<>();
  private final Findings findings = new Findings();
  private final Workload newNames = Workload.createRecords(_ -> ZONE);
  private final long startNanos = System.nanoTime();
  private LoadDriver driver;
  private int probePort;

  @BeforeEach
  void startEdges() throws IOException {
    for (int i = 0; i < 3; i++) {
      edges.add(new FakeEdge());
    }
  }

  @AfterEach
  void stopEdges() throws IOException {
    driver.close();
    for (FakeEdge edge : edges) {
      edge.close();
    }
  }

  @Test
  void measuresTheSlowestNode() throws IOException {
    assertSlowestNodeIsMeasured();
  }

  private void assertSlowestNodeIsMeasured() throws IOException {
    startDriver(
        LONG_TIMEOUT,
        (name, value) -> {
          edges.subList(0, 2).forEach(edge -> edge.addresses.put(name, value));
          createTimerExecutor(200).execute(() -> edges.getLast().addresses.put(name, value));
          return SAVED;
        });
    Summary summary = runChanges(newNames);
    assertThat(driver.getStreams().getFirst().listNodeVisibilities())
        .hasSize(CHANGE_COUNT)
        .allMatch(change -> change.nodeLatencyNanos().get(2) >= MILLISECONDS.toNanos(200));
    assertThat(summary.count()).isEqualTo(CHANGE_COUNT);
    assertThat(summary.p50Ms()).isGreaterThanOrEqualTo(200).isFinite();
    assertThat(driver.readBackRegisters()).isEqualTo(CHANGE_COUNT);
    assertThat(findings.hasViolation()).isFalse();
  }

  @Test
  void countsQueueingBehindAnEarlierWriteAsLatency() throws IOException {
    startDriver(
        LONG_TIMEOUT,
        (name, value) ->
            SAVED.thenComposeAsync(_ -> writeToAllEdges(name, value), createTimerExecutor(400)));
    // The last change is scheduled at 800 ms and cannot complete before 5 * 400 ms.
    assertThat(runChanges(_ -> Stream.of(Register.ofAddress(ZONE, 10))).maxMs())
        .isGreaterThanOrEqualTo(1200)
        .isFinite();
    assertThat(findings.hasViolation()).isFalse();
  }

  @Test
  void sendsUntimedFlipsWithoutWaitingForReplies() throws IOException, InterruptedException {
    // At twice the timed rate, every second change is untimed. No reply ever arrives.
    CountDownLatch sentChanges = new CountDownLatch(5 * Field.SETTINGS.size());
    startDriver(
        LONG_TIMEOUT,
        (_, _) -> {
          sentChanges.countDown();
          return new CompletableFuture<>();
        });
    driver.startStream("flips", 500, Workload.flipSettingsOfZone(ZONE));
    assertThat(sentChanges.await(LONG_TIMEOUT.toMillis(), MILLISECONDS)).isTrue();
  }

  @Test
  void observesChangeBeforeItsReply() throws IOException {
    startDriver(
        LONG_TIMEOUT,
        (name, value) ->
            writeToAllEdges(name, value)
                .thenApplyAsync(outcome -> outcome, createTimerExecutor(1000)));
    Summary visibility = runChanges(newNames);
    Summary replies =
        driver.getStreams().getFirst().getReplies().summarize(Window.since(startNanos));
    assertThat(visibility.count()).isEqualTo(CHANGE_COUNT);
    assertThat(visibility.p50Ms()).isLessThan(replies.p50Ms());
  }

  @Test
  void countsRefusedChangesAsInfiniteEvenIfVisible() throws IOException {
    startDriver(
        LONG_TIMEOUT,
        (name, value) ->
            writeToAllEdges(name, value)
                .thenApplyAsync(_ -> new Outcome("503", true), createTimerExecutor(100)));
    assertThat(runChanges(newNames).p50Ms()).isInfinite();
    assertThat(findings.getCounts()).isEqualTo(Map.of(Kind.REFUSED_CHANGE, (long) CHANGE_COUNT));
  }

  @Test
  void reportsChangesThatOneNodeNeverServes() throws IOException {
    startDriver(
        Duration.ofMillis(300),
        (name, value) -> {
          edges.subList(0, 2).forEach(edge -> edge.addresses.put(name, value));
          return SAVED;
        });
    assertThat(runChanges(newNames).infiniteCount()).isEqualTo(CHANGE_COUNT);
    driver.readBackRegisters();
    assertThat(findings.getCounts()).containsKey(Kind.LOST_CHANGE);
    assertThat(findings.hasViolation()).isTrue();
  }

  @Test
  void reportsRegressionAfterChangeWasVisible() throws IOException, InterruptedException {
    startDriver(LONG_TIMEOUT, this::writeToAllEdges);
    runChanges(newNames);
    assertThat(findings.hasViolation()).isFalse();
    edges.getFirst().addresses.clear();
    while (!findings.hasViolation()) {
      Thread.sleep(10);
    }
    assertThat(findings.getCounts()).containsKey(Kind.REGRESSION);
  }

  @Test
  void reportsValueThatWasNeverWritten() throws IOException {
    startDriver(Duration.ofMillis(300), (name, value) -> writeToAllEdges(name, value + 1));
    runChanges(newNames);
    assertThat(findings.getCounts()).containsKey(Kind.WRONG_ANSWER);
  }

  @Test
  void excludesNodeThatDoesNotAnswer() throws IOException {
    edges.getFirst().isCatchingUp = true;
    startDriver(LONG_TIMEOUT, this::writeToAllEdges);
    assertThat(runChanges(newNames).infiniteCount()).isZero();
    assertThat(findings.getCounts()).containsOnlyKeys(Kind.NODE_NOT_ANSWERING);
  }

  @Test
  void readsBackFromTheNodesThatAnswer() throws Exception {
    edges.getFirst().isCatchingUp = true;
    // More nodes than a change has polls before its timeout.
    for (int i = 0; i < 500; i++) {
      edges.add(new FakeEdge());
      edges.getLast().isCatchingUp = true;
    }
    startDriver(Duration.ofSeconds(4), this::writeToAllEdges);
    runChanges(newNames);
    while (findings.getCounts().getOrDefault(Kind.NODE_NOT_ANSWERING, 0L) < 501) {
      Thread.sleep(10);
    }

    assertThat(driver.readBackRegisters()).isEqualTo(CHANGE_COUNT);
    assertThat(findings.getCounts()).doesNotContainKey(Kind.LOST_CHANGE);
  }

  @Test
  void measuresAndChecksNodesThroughSiteProbe() throws Exception {
    try (SiteProbe probe =
            new SiteProbe(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                edges.stream().map(FakeEdge::getAddress).toList());
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> server =
          executor.submit(
              () -> {
                probe.serveRequests();
                return null;
              });
      try {
        probePort = probe.getPort();
        assertSlowestNodeIsMeasured();
        edges.getFirst().addresses.clear();
        while (!findings.hasViolation()) {
          Thread.sleep(10);
        }
        assertThat(findings.getCounts()).containsKey(Kind.REGRESSION);
      } finally {
        server.cancel(true);
      }
    }
  }

  @Test
  void generatorsWriteDistinctNames() throws IOException {
    Set<String> names = ConcurrentHashMap.newKeySet();
    startDriver(
        LONG_TIMEOUT,
        (name, value) -> {
          names.add(name);
          return writeToAllEdges(name, value);
        });
    runChanges(Workload.createRecords(_ -> ZONE, 0, 2));
    runChanges(Workload.createRecords(_ -> ZONE, 1, 2));
    assertThat(names).hasSize(2 * CHANGE_COUNT);
  }

  private CompletableFuture<Outcome> writeToAllEdges(String name, long value) {
    edges.forEach(edge -> edge.addresses.put(name, value));
    return SAVED;
  }

  private static Executor createTimerExecutor(long delayMillis) {
    return CompletableFuture.delayedExecutor(delayMillis, MILLISECONDS);
  }

  private void startDriver(
      Duration visibilityTimeout, BiFunction<String, Long, CompletableFuture<Outcome>> system)
      throws IOException {
    ChangeWriter writer =
        new ChangeWriter() {
          @Override
          public CompletableFuture<Outcome> writeValue(Register register, long value) {
            return system.apply(register.getQueryName(), value);
          }

          @Override
          public void close() {}
        };
    ProbeSettings settings =
        new ProbeSettings(
            edges.stream().map(FakeEdge::getAddress).toList(),
            Duration.ofMillis(1),
            250,
            visibilityTimeout,
            true,
            false,
            probePort);
    driver = new LoadDriver(writer, settings, findings, 1);
  }

  private Summary runChanges(Workload workload) {
    ChangeStream stream = driver.startBurst("test", CHANGE_COUNT, workload);
    stream.waitUntilSent();
    driver.drainStreams();
    return stream.getVisibility().summarize(Window.since(startNanos));
  }
}
