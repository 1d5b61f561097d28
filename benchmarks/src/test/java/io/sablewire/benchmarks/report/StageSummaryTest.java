package io.sablewire.benchmarks.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class StageSummaryTest {
  @Test
  void sumsNodesAndInterpolatesWithinBuckets() {
    Map<String, Double> samples =
        NodeSnapshot.parseSamples(
            """
            sablewire_write_seconds_bucket{stage="commit",le="1.0"} 25
            sablewire_write_seconds_bucket{stage="commit",le="2.0"} 75
            sablewire_write_seconds_bucket{stage="commit",le="+Inf"} 100
            sablewire_write_seconds_sum{stage="commit"} 200
            sablewire_read_seconds_bucket{le="2.0"} 1
            sablewire_read_seconds_bucket{le="+Inf"} 1
            sablewire_read_seconds_sum 0.25
            sablewire_unused_seconds_bucket{le="+Inf"} 0
            """);
    assertThat(StageSummary.summarizeStages(List.of(samples, samples)))
        .isEqualTo(
            Map.of(
                "write commit", new StageSummary(200, 2000, 1500, Double.POSITIVE_INFINITY),
                "read", new StageSummary(2, 250, 1000, 1980)));
  }
}
