package io.sablewire.api.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.overload.OverloadPolicy;
import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest.PatchRRsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;

class WindowedWriterTest {
  private final Queue<CompletableFuture<WriteResult>> startedWrites = new ConcurrentLinkedQueue<>();
  private final WindowedWriter writer =
      new WindowedWriter(
          _ -> {
            CompletableFuture<WriteResult> result = new CompletableFuture<>();
            startedWrites.add(result);
            return result;
          },
          new OverloadPolicy(Ticker.systemTicker(), new PrometheusRegistry()),
          _ -> 0);

  @Test
  void refusesOnlyTheFloodAndAnswersEachWriteThatItQueued() throws Exception {
    List<CompletableFuture<WriteResult>> replies = new ArrayList<>();
    CompletableFuture<WriteResult> reply;
    do {
      if (replies.size() % 100 == 0) {
        replies.add(submitWrite("customer-" + replies.size(), 0));
      }
      reply = submitWrite("flood", replies.size());
    } while (!reply.isDone() && replies.add(reply));

    assertThat(((WriteException) reply.exceptionNow()).getReason()).isEqualTo(Reason.OVERLOADED);
    int startedCount = startedWrites.size();
    assertThat(startedCount).isLessThan(replies.size());
    assertThat(submitWrite("customer", 0)).isNotDone();
    assertThat(startedWrites).hasSize(startedCount + 1);

    WriteException outcome = new WriteException(Reason.NOT_FOUND, "The delegate's outcome");
    Thread thread = Thread.ofPlatform().start(this::runQueuedWrites);
    try {
      await()
          .atMost(Duration.ofMinutes(2))
          .pollInterval(Duration.ofMillis(1))
          .until(
              () -> {
                while (!startedWrites.isEmpty()) {
                  startedWrites.remove().completeExceptionally(outcome);
                }
                return replies.stream().allMatch(CompletableFuture::isDone);
              });
    } finally {
      thread.interrupt();
      thread.join();
    }
    assertThat(replies).allMatch(queued -> outcome.equals(queued.exceptionNow()));
  }

  private void runQueuedWrites() {
    try {
      writer.runQueuedWrites();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private CompletableFuture<WriteResult> submitWrite(String account, long zoneId) {
    RetryGuard guard =
        new RetryGuard(null, RetryGuard.NO_DEADLINE, System.nanoTime(), CredentialCheck.NONE);
    return writer.submit(
        new PatchRRsets(new ZoneTarget(zoneId, account).withGuard(guard), List.of()));
  }
}
