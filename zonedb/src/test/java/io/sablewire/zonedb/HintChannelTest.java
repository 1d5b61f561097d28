package io.sablewire.zonedb;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.zonedb.HintChannel.Hint;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class HintChannelTest {
  @Test
  void fitsTheLargestEventAndItsTimeInOnePayload() {
    Hint hint =
        new Hint(
            Instant.parse("2100-01-01T00:00:00.123456Z"),
            "a b".repeat(HintChannel.MAX_EVENT_BYTES).substring(0, HintChannel.MAX_EVENT_BYTES));

    assertThat(hint.formatPayload()).hasSizeLessThan(8000);
    assertThat(Hint.parsePayload(hint.formatPayload())).contains(hint);
  }

  @Test
  void ignoresPayloadsWithoutATime() {
    assertThat(Hint.parsePayload("")).isEmpty();
    assertThat(Hint.parsePayload("12")).isEmpty();
    assertThat(Hint.parsePayload("{\"a\": 1}")).isEmpty();
  }
}
