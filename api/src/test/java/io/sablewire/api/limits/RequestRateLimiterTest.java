package io.sablewire.api.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.api.TestTickers;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestRateLimiterTest {
  private long nowNanos;

  @Test
  void admitsOneSecondsBurstAndThenTheRate() {
    RequestRateLimiter limiter = createLimiter();
    assertThat(countAdmitted(limiter, "a", 30, 100)).isEqualTo(30);
    assertThat(countAdmitted(limiter, "b", 30, 1)).isEqualTo(1);
    nowNanos += Duration.ofMillis(100).toNanos();
    assertThat(countAdmitted(limiter, "a", 30, 100)).isEqualTo(3);
    nowNanos += Duration.ofSeconds(30).toNanos();
    assertThat(countAdmitted(limiter, "a", 30, 100)).isEqualTo(30);
  }

  @Test
  void reportsNothingForAnAccountFarBelowItsRate() {
    RequestRateLimiter limiter = createLimiter();
    countAdmitted(limiter, "a", 200_000, 1000);
    assertThat(limiter.drainLocalCosts()).isEmpty();
  }

  /** A flood of 20 s at {@code busyNodeCount} of 4 nodes, which report every 100 ms. */
  @ParameterizedTest
  @CsvSource({"1,1", "4,1", "1,1000", "2,1000", "4,1000"})
  void sharesTheRateAmongNodes(int busyNodeCount, int rate) {
    List<RequestRateLimiter> nodes = Stream.generate(this::createLimiter).limit(4).toList();
    long admittedCount = 0;
    for (int step = 0; step < 200; step++) {
      for (RequestRateLimiter node : nodes.subList(0, busyNodeCount)) {
        admittedCount += countAdmitted(node, "a", rate, 2 * rate);
      }
      for (RequestRateLimiter sender : nodes) {
        sender
            .drainLocalCosts()
            .forEach(
                (account, cost) ->
                    nodes.stream()
                        .filter(node -> !node.equals(sender))
                        .forEach(node -> node.addRemoteCost(account, cost)));
      }
      nowNanos += Duration.ofMillis(100).toNanos();
    }
    assertThat(admittedCount).isBetween(20L * rate, (20L + busyNodeCount) * rate);
  }

  private RequestRateLimiter createLimiter() {
    return new RequestRateLimiter(TestTickers.createTicker(() -> nowNanos));
  }

  private static long countAdmitted(
      RequestRateLimiter limiter, String account, int rate, int requestCount) {
    return IntStream.range(0, requestCount)
        .filter(_ -> limiter.tryAdmitRequest(account, rate))
        .count();
  }
}
