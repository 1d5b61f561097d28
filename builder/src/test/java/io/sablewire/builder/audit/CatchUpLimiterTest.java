package io.sablewire.builder.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.sablewire.core.audit.AuditListener;
import io.sablewire.core.audit.Difference;
import io.sablewire.core.model.DnsName;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatchUpLimiterTest {
  private static final DnsName DOMAIN = DnsName.parse("giant.test.");

  private final List<String> calls = new ArrayList<>();
  private long nowNanos;
  private final CatchUpLimiter limiter =
      new CatchUpLimiter(
          new AuditListener() {
            @Override
            public void onDifferences(List<Difference> differences) {
              calls.add("differences");
            }

            @Override
            public void onChanging(DnsName domain) {
              calls.add("changing");
            }
          },
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          });

  @Test
  void forwardsTheFirstCallOneForEachIntervalAndTheLast() {
    for (int i = 0; i < 250; i++) {
      limiter.onChanging(DOMAIN);
      assertThat(calls).hasSize(1 + i / 100);
      nowNanos += CatchUpLimiter.MIN_INTERVAL.toNanos() / 100;
    }
    limiter.flushPendingCall();
    limiter.flushPendingCall();
    assertThat(calls).hasSize(4);
  }

  @Test
  void forwardsEveryDifference() {
    limiter.onChanging(DOMAIN);
    limiter.onDifferences(List.of());
    limiter.onDifferences(List.of());
    limiter.flushPendingCall();
    assertThat(calls).containsExactly("changing", "differences", "differences");
  }
}
