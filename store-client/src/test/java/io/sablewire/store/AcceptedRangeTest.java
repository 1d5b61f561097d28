package io.sablewire.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AcceptedRangeTest {
  @ParameterizedTest
  @CsvSource({"10, 11, true", "19, 20, true", "9, 15, false", "15, 21, false", "15, 15, false"})
  void containsOnlyAnAppendThatBeganAfterTheLastRejection(
      long positionBefore, long appendPosition, boolean expected) {
    assertThat(new AcceptedRange(10, 20).containsAppend(positionBefore, appendPosition))
        .isEqualTo(expected);
  }
}
