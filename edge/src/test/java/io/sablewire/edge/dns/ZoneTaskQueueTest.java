package io.sablewire.edge.dns;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

class ZoneTaskQueueTest {
  private final Queue<Runnable> executorTasks = new ArrayDeque<>();
  private final List<Long> completedZoneIds = new ArrayList<>();
  private final List<Long> rejectedZoneIds = new ArrayList<>();
  private boolean isExecutorFull;
  private final ZoneTaskQueue queue =
      new ZoneTaskQueue(
          task -> {
            if (isExecutorFull) {
              throw new RejectedExecutionException();
            }
            executorTasks.add(task);
          });

  @Test
  void delaysAnotherZoneByOneTask() {
    for (int count = 0; count <= ZoneTaskQueue.MAX_ZONE_TASK_COUNT; count++) {
      submitTask(1);
    }
    submitTask(2);
    runTasks();
    assertThat(rejectedZoneIds).containsExactly(1L);
    assertThat(completedZoneIds)
        .startsWith(1L, 2L, 1L)
        .hasSize(ZoneTaskQueue.MAX_ZONE_TASK_COUNT + 1);
  }

  @Test
  void rejectsQueuedTasksWhileTheExecutorIsFull() {
    for (int count = 0; count < 3; count++) {
      submitTask(1);
    }
    isExecutorFull = true;
    runTasks();
    isExecutorFull = false;
    submitTask(1);
    runTasks();
    assertThat(completedZoneIds).hasSize(2);
    assertThat(rejectedZoneIds).hasSize(2);
  }

  private void submitTask(long zoneId) {
    queue.submitTask(zoneId, () -> completedZoneIds.add(zoneId), () -> rejectedZoneIds.add(zoneId));
  }

  private void runTasks() {
    while (!executorTasks.isEmpty()) {
      executorTasks.remove().run();
    }
  }
}
