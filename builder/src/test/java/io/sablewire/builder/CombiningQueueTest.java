package io.sablewire.builder;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 1, unit = TimeUnit.MINUTES)
class CombiningQueueTest {
  @Test
  void holdsItemsUntilOneIsUrgent() throws Exception {
    CombiningQueue<Integer> queue = new CombiningQueue<>(Duration.ofDays(1));
    FutureTask<List<Integer>> taken = new FutureTask<>(queue::takeItems);
    Thread consumer = Thread.ofPlatform().daemon().start(taken);
    queue.addItem(1, false);
    while (consumer.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
    queue.addItem(2, false);
    queue.addItem(3, true);
    assertThat(taken.get()).containsExactly(1, 2, 3);
  }

  @Test
  void releasesEachItemOnceAfterTheLingerTime() throws Exception {
    CombiningQueue<Integer> queue = new CombiningQueue<>(Duration.ofMillis(5));
    for (int item = 0; item < 2; item++) {
      queue.addItem(item, false);
      assertThat(queue.takeItems()).containsExactly(item);
    }
  }
}
