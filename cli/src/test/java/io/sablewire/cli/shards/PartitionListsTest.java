package io.sablewire.cli.shards;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.runtime.UsageException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionListsTest {
  @Test
  void sortsAndMergesRanges() {
    assertThat(PartitionLists.formatPartitions(PartitionLists.parsePartitions("255, 3-5,4-6,0")))
        .isEqualTo("0,3-6,255");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "256", "-1", "5-3", "1,,2", "a", "1-2-3"})
  void refusesInvalidList(String text) {
    assertThatThrownBy(() -> PartitionLists.parsePartitions(text))
        .isInstanceOf(UsageException.class);
  }
}
