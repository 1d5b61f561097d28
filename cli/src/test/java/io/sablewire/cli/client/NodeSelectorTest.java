package io.sablewire.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class NodeSelectorTest {
  private static final long TIMEOUT_NANOS = Duration.ofMillis(1500).toNanos();

  private long nowNanos;
  private final NodeSelector selector =
      new NodeSelector(
          3,
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          });

  @Test
  void sendsOneRequestToASilentNodeAfterItsBackoff() {
    nowNanos = TIMEOUT_NANOS;
    selector.recordSilence(0, 0);
    assertThat(selector.selectNode(0)).isEqualTo(1);

    nowNanos += TIMEOUT_NANOS + NodeSelector.BACKOFF.toNanos();
    assertThat(selector.selectNode(0)).isZero();
    assertThat(selector.selectNode(0)).isEqualTo(1);

    selector.recordReply(0);
    assertThat(selector.selectNode(0)).isZero();
  }

  @Test
  void keepsANodeThatHasRepliedToOtherRequests() {
    nowNanos = TIMEOUT_NANOS;
    selector.recordReply(0);
    selector.recordSilence(0, 0);

    assertThat(selector.selectNode(0)).isZero();
  }

  @Test
  void usesThePreferredNodeWhileAllHaveFailed() {
    for (int index = 0; index < 3; index++) {
      selector.recordError(index);
    }

    assertThat(selector.selectNode(5)).isEqualTo(2);
  }
}
