package io.sablewire.edge.replica;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class FlushScheduleTest {
  private static final long MEMTABLE_CAPACITY = 1_000_000;

  @Test
  void flushesABusyReplicaMoreOften() {
    assertThat(listFlushSeconds(100)).containsExactly(31, 62);
    assertThat(listFlushSeconds(50_000)).containsExactly(11, 22, 33, 44, 55, 66);
  }

  @Test
  void addsNoFlushWhileMemtablesFillWithinThePeriod() {
    assertThat(listFlushSeconds(130_000)).isEmpty();
  }

  private static List<Integer> listFlushSeconds(long writesPerSecond) {
    AtomicLong unflushedCount = new AtomicLong();
    FlushSchedule schedule = new FlushSchedule(0, 0, unflushedCount::get);
    List<Integer> seconds = new ArrayList<>();
    for (int second = 1; second <= 70; second++) {
      unflushedCount.updateAndGet(count -> (count + writesPerSecond) % MEMTABLE_CAPACITY);
      if (schedule.tryStartFlush(SECONDS.toNanos(second), second * writesPerSecond)) {
        seconds.add(second);
        unflushedCount.set(0);
      }
    }
    return seconds;
  }
}
