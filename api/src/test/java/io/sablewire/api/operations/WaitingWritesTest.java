package io.sablewire.api.operations;

import static io.sablewire.api.TestTickers.createTicker;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class WaitingWritesTest {
  private long seconds;
  private final WaitingWrites writes =
      new WaitingWrites(createTicker(() -> Duration.ofSeconds(seconds).toNanos()));

  @Test
  void countsTheWaitAcrossFailedAttemptsUntilAWriteIsSaved() {
    for (int attempt = 0; attempt < 3; attempt++) {
      WaitingWrites.Entry entry = writes.addWrite();
      seconds += 5;
      writes.removeFailedWrite(entry);
    }
    assertThat(writes.getUnsavedAge()).hasSeconds(15);

    WaitingWrites.Entry saved = writes.addWrite();
    writes.markSaved(saved);
    seconds += 2;
    assertThat(writes.getUnsavedAge()).isZero();
    assertThat(writes.listSavedAges()).containsExactly(Duration.ofSeconds(2));
    writes.removeWrite(saved);
    assertThat(writes.listSavedAges()).isEmpty();
  }

  @Test
  void forgetsAFailureThatNoClientRetries() {
    writes.removeFailedWrite(writes.addWrite());
    seconds += 11;
    assertThat(writes.getUnsavedAge()).isZero();
  }
}
