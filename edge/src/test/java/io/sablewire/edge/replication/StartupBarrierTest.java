package io.sablewire.edge.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.runtime.Timeouts;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class StartupBarrierTest {
  private final List<CompletableFuture<Long>> requests = new ArrayList<>();
  private long nowNanos;
  private final StartupBarrier barrier =
      new StartupBarrier(
          StartupBarrier.CURRENT_TIME_AFTER_CHECKPOINT,
          () -> {
            requests.add(new CompletableFuture<>());
            return requests.getLast();
          },
          () -> nowNanos);

  @Test
  void passesOnlyAtTheAcknowledgedPosition() {
    assertThat(barrier.checkPassed(10)).isFalse();
    requests.getLast().completeExceptionally(new IOException("no leader"));
    assertThat(barrier.checkPassed(15)).isFalse();
    requests.getLast().complete(20L);
    assertThat(barrier.checkPassed(19)).isFalse();
    assertThat(barrier.checkPassed(20)).isTrue();
  }

  @Test
  void reportsAnOutageOnlyAfterItHasWaitedForAnAppend() {
    // Opening the replica takes this long.
    nowNanos += Duration.ofMinutes(1).toNanos();
    assertThat(barrier.checkReady(10, false)).isFalse();
    assertThat(barrier.isLogUnavailable(false)).isFalse();

    nowNanos += Timeouts.scaleMillis(2000).toNanos();
    assertThat(barrier.isLogUnavailable(false)).isTrue();
    assertThat(barrier.isLogUnavailable(true)).isFalse();

    nowNanos += Timeouts.scaleMillis(4000).toNanos();
    assertThat(barrier.isLogUnavailable(true)).isTrue();
  }

  @Test
  void ignoresABarrierFromALogThatIsBehindTheReplica() {
    assertThat(barrier.checkPassed(10)).isFalse();
    requests.getLast().complete(3L);
    assertThat(barrier.checkPassed(10)).isFalse();
  }

  @Test
  void renewsABarrierThatPrecedesTheReplica() {
    assertThat(barrier.checkPassed(10)).isFalse();
    requests.getLast().complete(3L);
    nowNanos += Duration.ofSeconds(1).toNanos();
    assertThat(barrier.checkPassed(10)).isFalse();

    requests.getLast().complete(11L);

    assertThat(barrier.checkPassed(11)).isTrue();
  }

  @Test
  void delaysALaggingNodeForABoundedTime() {
    assertThat(barrier.checkReady(0, false)).isFalse();
    requests.getLast().complete(20L);
    assertThat(barrier.checkReady(20, true)).isFalse();
    assertThat(barrier.checkReady(20, false)).isTrue();
    nowNanos += Duration.ofMinutes(1).toNanos();
    assertThat(barrier.checkReady(20, true)).isTrue();
  }

  @Test
  void requiresAPeriodWithoutLagAfterALongCatchUp() {
    assertThat(barrier.checkReady(0, true)).isFalse();
    requests.getLast().complete(20L);
    nowNanos += Duration.ofMinutes(1).toNanos();
    assertThat(barrier.checkReady(20, true)).isFalse();
    requests.getLast().complete(30L);
    assertThat(barrier.checkReady(30, false)).isFalse();
    nowNanos += Duration.ofSeconds(1).toNanos();
    assertThat(barrier.checkReady(40, true)).isFalse();
    nowNanos += Duration.ofSeconds(2).toNanos();
    assertThat(barrier.checkReady(50, false)).isFalse();
    nowNanos++;
    assertThat(barrier.checkReady(50, false)).isTrue();
  }

  @Test
  void renewsTheBarrierAfterALongCatchUp() {
    assertThat(barrier.checkPassed(0)).isFalse();
    requests.getLast().complete(20L);
    nowNanos += Duration.ofMinutes(1).toNanos();
    assertThat(barrier.checkPassed(20)).isFalse();
    requests.getLast().complete(30L);
    assertThat(barrier.checkPassed(30)).isTrue();
  }
}
