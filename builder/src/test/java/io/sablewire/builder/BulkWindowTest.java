package io.sablewire.builder;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.build.BuildOutcome;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.UndoKeys;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.queue.SweepWindow;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Mutation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class BulkWindowTest {
  private static final int BESIDE_EVENTS = 2;

  private final BulkWindow window = new BulkWindow(4096);

  @Test
  void countsNoUndoKeysOfABatch() {
    List<Mutation> mutations =
        List.of(
            new Mutation.Delete(EdgeKeys.getNameKey(1, NameKey.WILDCARD)),
            new Mutation.Delete(new UndoKeys(1, 1).getValueKey(NameKey.WILDCARD)));
    EdgeBatch batch = new EdgeBatch(0, DomainState.createEmpty(DnsName.ROOT), mutations, List.of());
    assertThat(BuildWorker.countKeys(new BuildOutcome.Built(batch, 0))).isOne();
  }

  @Test
  void fullBuildHasTheWindowToItselfBesideEvents() throws Exception {
    Consumer<Duration> firstRange = window.acquireKeys(4200, BESIDE_EVENTS);
    Consumer<Duration> secondRange = window.acquireKeys(4200, BESIDE_EVENTS);
    FutureTask<Consumer<Duration>> fullBuild = startBlockedAcquisition(20_000, BESIDE_EVENTS);
    window.acquireKeys(BulkWindow.MAX_EXEMPT_KEY_COUNT, BESIDE_EVENTS).accept(Duration.ZERO);

    firstRange.accept(Duration.ZERO);
    FutureTask<Consumer<Duration>> laterRange = startBlockedAcquisition(4096, BESIDE_EVENTS);
    assertThat(fullBuild).isNotDone();
    secondRange.accept(Duration.ofMillis(30));

    Consumer<Duration> release = fullBuild.get(1, TimeUnit.MINUTES);
    assertThat(laterRange).isNotDone();
    release.accept(Duration.ZERO);
    assertThat(laterRange.get(1, TimeUnit.MINUTES)).isNotNull();
  }

  @Test
  void holdsTenRangesWithoutEvents() throws Exception {
    Consumer<Duration> first = window.acquireKeys(4096, SweepWindow.MAX_BATCHES_WHEN_IDLE);
    var _ = window.acquireKeys(9 * 4096, SweepWindow.MAX_BATCHES_WHEN_IDLE);
    FutureTask<Consumer<Duration>> next =
        startBlockedAcquisition(4096, SweepWindow.MAX_BATCHES_WHEN_IDLE);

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

  private FutureTask<Consumer<Duration>> startBlockedAcquisition(int keyCount, int maxBatches)
      throws InterruptedException {
    FutureTask<Consumer<Duration>> task =
        new FutureTask<>(() -> window.acquireKeys(keyCount, maxBatches));
    Thread thread = Thread.ofPlatform().daemon().start(task);
    while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    assertThat(task).isNotDone();
    return task;
  }
}
