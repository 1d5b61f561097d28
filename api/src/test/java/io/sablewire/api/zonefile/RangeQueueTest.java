package io.sablewire.api.zonefile;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.api.zonefile.RangeQueue.Task;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RangeQueueTest {
  private static final List<KeyRange> RANGES =
      IntStream.range(0, 4)
          .mapToObj(i -> new KeyRange(createKey(10 * i), createKey(10 * i + 10)))
          .toList();

  private final RangeQueue queue = new RangeQueue(RANGES);

  @Test
  void sealsNoKeyAboveARangeThatWasComparedButNotLoaded() {
    queue.takeComparison(false);
    queue.takeComparison(false);
    assertThat(queue.finishRange(RANGES.get(0), createKey(5))).isNull();
    assertThat(queue.finishRange(RANGES.get(1), createKey(10))).isNull();

    Task task = queue.takeComparison(true);

    assertThat(task).isEqualTo(new Task(new KeyRange(createKey(0), createKey(5)), false));
    assertThat(queue.finishRange(task.range(), createKey(0))).isEqualTo(createKey(20));
  }

  @Test
  void keepsTheErrorOfTheLowestRange() {
    Exception lowest = new IllegalStateException("lowest");
    queue.failRanges(createKey(20), new IllegalStateException("first"));
    queue.failRanges(createKey(10), lowest);
    queue.failRanges(createKey(30), new IllegalStateException("last"));

    assertThat(queue.getError()).isSameAs(lowest);
    assertThat(queue.isCancelled(createKey(0))).isFalse();
    assertThat(queue.takeComparison(true)).isNull();
  }

  private static Bytes createKey(int value) {
    return Bytes.wrap(new byte[] {(byte) value});
  }
}
