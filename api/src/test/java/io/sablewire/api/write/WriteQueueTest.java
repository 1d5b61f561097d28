package io.sablewire.api.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sablewire.api.write.WriteQueue.Pool;
import io.sablewire.api.write.WriteQueue.Slice;
import io.sablewire.api.write.WriteRequest.Rebuild;
import io.sablewire.api.write.WriteRequest.SwitchGeneration;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WriteQueueTest {
  /** An edit in the same transaction would read the names of the replaced generation. */
  @Test
  void keepsAnImportAloneWhenItWaitsForItsLock() throws Exception {
    WriteQueue queue = new WriteQueue(Duration.ZERO);
    ZoneTarget target = new ZoneTarget(1, null);
    PendingWrite switching =
        new PendingWrite(new SwitchGeneration(target, 2, 0, WriteFixture.parseJson("{}")));
    queue.addWrite(switching);
    queue.addWrite(new PendingWrite(new Rebuild(target)));
    FutureTask<List<Slice>> retry = new FutureTask<>(() -> queue.takeBatch(Pool.LOCK_WAIT));
    Thread waiter = Thread.ofPlatform().daemon().start(retry);
    await().atMost(Duration.ofMinutes(1)).until(() -> waiter.getState() == Thread.State.WAITING);

    queue.releaseSlices(queue.takeBatch(Pool.LARGE), WriteQueue.Release.SKIPPED);

    assertThat(retry.get()).flatMap(Slice::writes).containsExactly(switching);
  }
}
