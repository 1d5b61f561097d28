package io.sablewire.benchmarks.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.benchmarks.data.Dataset;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class QueryLoadTest {
  private static final int RATE = 2000;
  private static final long MILLISECOND = 1_000_000;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 100})
  void totalRateDoesNotDependOnDuePolls(int duePollsPerMillisecond) throws IOException {
    try (FakeEdge edge = new FakeEdge();
        QueryLoad load = new QueryLoad(edge.getAddress())) {
      load.renewLease(new Dataset(1, 10), RATE, 0);
      for (int millis = 1; millis <= 1000; millis++) {
        load.refillTokens(millis * MILLISECOND);
        for (int i = 0; i < duePollsPerMillisecond; i++) {
          var _ = load.tryAcquirePollToken();
        }
        load.sendQueries();
      }
      Map<String, Long> counters = load.getCounters();
      assertThat(counters.get(QueryLoad.POLL_COUNT) + counters.get(QueryLoad.QUERY_COUNT))
          .isBetween(RATE - 1L, RATE + 32L);
      assertThat(counters.get(QueryLoad.POLL_COUNT))
          .isGreaterThanOrEqualTo(Math.min(RATE, 1000L * duePollsPerMillisecond));
    }
  }

  @Test
  void stopsWhenTheGeneratorDoesNotRenewTheLease() throws IOException {
    try (FakeEdge edge = new FakeEdge();
        QueryLoad load = new QueryLoad(edge.getAddress())) {
      load.renewLease(new Dataset(1, 10), RATE, 0);
      load.refillTokens(3000 * MILLISECOND);
      load.sendQueries();
      assertThat(load.getCounters()).containsEntry(QueryLoad.QUERY_COUNT, 0L);
      assertThat(load.tryAcquirePollToken()).isTrue();
    }
  }
}
