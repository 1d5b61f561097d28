package io.sablewire.edge.dns;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueryThreadPolicyTest {
  private static final long PERIOD_NANOS = QueryThreadPolicy.PERIOD.toNanos();

  private long nowNanos;
  private long cpuNanos;
  private QueryThreadPolicy policy = new QueryThreadPolicy(() -> cpuNanos, 4, nowNanos);

  private long runPeriod(int queryCount, int cpuPercent) {
    nowNanos += PERIOD_NANOS;
    cpuNanos += PERIOD_NANOS * cpuPercent / 100;
    return policy.recordQueries(queryCount, nowNanos);
  }

  private int countPeriodsWithPriority(int periodCount, int cpuPercent) {
    int priorityCount = 0;
    for (int i = 0; i < periodCount; i++) {
      runPeriod(1, cpuPercent);
      priorityCount += policy.hasPriority() ? 1 : 0;
    }
    return priorityCount;
  }

  @Test
  void coalescesReadsOnlyAtAHighRate() {
    assertThat(policy.getReadInterval()).isZero();
    runPeriod(99, 20);
    assertThat(policy.getReadInterval()).isZero();
    runPeriod(100, 20);
    assertThat(policy.getReadInterval()).isEqualTo(QueryThreadPolicy.READ_INTERVAL);
    nowNanos += 100 * PERIOD_NANOS;
    runPeriod(100, 20);
    assertThat(policy.getReadInterval()).isZero();
  }

  @Test
  void keepsPriorityWithinItsShare() {
    assertThat(countPeriodsWithPriority(1000, 79)).isEqualTo(1000);
  }

  @Test
  void losesPriorityInAFloodAndRegainsItAfterward() {
    countPeriodsWithPriority(1000, 0);
    assertThat(countPeriodsWithPriority(1000, 100)).isEqualTo(49);
    assertThat(countPeriodsWithPriority(10, 50)).isEqualTo(7);
  }

  @Test
  void leavesAFifthOfTheCoreToACompetitorInAFlood() {
    for (int i = 0; i < 10_000; i++) {
      runPeriod(500, policy.hasPriority() ? 97 : 50);
    }
    assertThat((double) cpuNanos / nowNanos).isBetween(0.79, 0.81);
  }

  @Test
  void dividesTheShareAmongThreadsOnOneCore() {
    policy = new QueryThreadPolicy(() -> cpuNanos, 1.0 / 8, nowNanos);
    assertThat(countPeriodsWithPriority(1000, 9)).isEqualTo(1000);
    countPeriodsWithPriority(1000, 12);
    assertThat(policy.hasPriority()).isFalse();
  }

  @Test
  void reportsTheCpuTimeOfEachPeriodOnce() {
    assertThat(runPeriod(1, 30)).isEqualTo(PERIOD_NANOS * 30 / 100);
    assertThat(policy.recordQueries(1, nowNanos + 1)).isZero();
    assertThat(runPeriod(1, 60)).isEqualTo(PERIOD_NANOS * 60 / 100);
  }
}
