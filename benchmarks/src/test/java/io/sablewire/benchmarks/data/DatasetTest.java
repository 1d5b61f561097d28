package io.sablewire.benchmarks.data;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class DatasetTest {
  private static final Dataset DATASET = new Dataset(7, 100_000);

  @Test
  void zoneSizesMatchTheDocumentedDistribution() {
    LongSummaryStatistics sizes =
        DATASET.streamZones().mapToLong(SeededZone::recordCount).summaryStatistics();
    assertThat(sizes.getMin()).isEqualTo(3);
    assertThat(sizes.getMax()).isEqualTo(10_000);
    assertThat(sizes.getAverage()).isBetween(11.0, 15.0);
  }

  @Test
  void revisionsHaveTheSameUnsortedNamesAndShareNoRecord() throws IOException {
    SeededZone zone = DATASET.defineZone("giant", 10_000);
    List<String> first = readRecords(zone, 0);
    List<String> second = readRecords(zone, 1);
    List<String> labels = getLabels(first);

    assertThat(Set.copyOf(labels)).hasSize(10_000);
    assertThat(labels).isEqualTo(getLabels(second)).isNotEqualTo(labels.stream().sorted().toList());
    assertThat(Collections.disjoint(Set.copyOf(first), second)).isTrue();
    assertThat(second.getLast())
        .isEqualTo(
            zone.getLabel(9999) + " A " + SeededZone.formatAddress(zone.getAddress(9999, 1)));
  }

  private static List<String> getLabels(List<String> records) {
    return records.stream().map(line -> line.substring(0, SeededZone.LABEL_LENGTH)).toList();
  }

  private static List<String> readRecords(SeededZone zone, int revision) throws IOException {
    return new String(ZoneFileStream.open(zone, revision).readAllBytes(), US_ASCII)
        .lines()
        .filter(line -> !line.startsWith("$"))
        .toList();
  }
}
