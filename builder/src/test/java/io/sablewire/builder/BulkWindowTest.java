package io.sablewire.builder;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class BulkWindowTest {
  private static final boolean BESIDE_EVENTS = true;

  private final BulkWindow window = new BulkWindow();

  @Test
  void fullBuildHasTheWindowToItselfBesideEvents() throws Exception {
    Consumer<Duration> firstBatch = window.acquireKeys(4200, BESIDE_EVENTS);
    Consumer<Duration> secondBatch = window.acquireKeys(4200, BESIDE_EVENTS);
    FutureTask<Consumer<Duration>> fullBuild = startBlockedAcquisition(20_000, BESIDE_EVENTS);
    window.acquireKeys(BulkWindow.MAX_EXEMPT_KEY_COUNT, BESIDE_EVENTS).accept(Duration.ZERO);

    firstBatch.accept(Duration.ZERO);
    FutureTask<Consumer<Duration>> laterBatch = startBlockedAcquisition(4096, BESIDE_EVENTS);
    assertThat(fullBuild).isNotDone();
    secondBatch.accept(Duration.ofMillis(30));

    Consumer<Duration> release = fullBuild.get(1, TimeUnit.MINUTES);
    assertThat(laterBatch).isNotDone();
    release.accept(Duration.ZERO);
    assertThat(laterBatch.get(1, TimeUnit.MINUTES)).isNotNull();
  }

  @Test
  void holdsTenBatchesWithoutEvents() throws Exception {
    Consumer<Duration> first = window.acquireKeys(4096, false);
    var _ = window.acquireKeys(9 * 4096, false);
    FutureTask<Consumer<Duration>> next = startBlockedAcquisition(4096, false);

    first.accept(Duration.ofHours(1));

    assertThat(next.get(1, TimeUnit.MINUTES)).isNotNull();
  }

  @Test
  void pausesOnlyAfterSlowConfirmationAndKeepsMinimumRate() {
    assertThat(window.computePauseNanos(10_000, Duration.ofMillis(20))).isZero();
    assertThat(Duration.ofNanos(window.computePauseNanos(4096, Duration.ofMillis(55))))
        .hasMillis(120);
    assertThat(Duration.ofNanos(window.computePauseNanos(4 * 4096, Duration.ofMillis(55))))
        .hasMillis(360);
    assertThat(Duration.ofNanos(window.computePauseNanos(10_000, Duration.ofMinutes(1))))
        .hasSeconds(1);
  }

  private FutureTask<Consumer<Duration>> startBlockedAcquisition(
      int keyCount, boolean isBesideEvents) throws InterruptedException {
    FutureTask<Consumer<Duration>> task =
        new FutureTask<>(() -> window.acquireKeys(keyCount, isBesideEvents));
    Thread thread = Thread.ofPlatform().daemon().start(task);
    while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    assertThat(task).isNotDone();
    return task;
  }
}
