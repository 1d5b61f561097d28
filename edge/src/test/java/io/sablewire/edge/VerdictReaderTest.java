package io.sablewire.edge;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class VerdictReaderTest {
  @ParameterizedTest
  @CsvSource({"10, 11, true", "19, 20, true", "9, 15, false", "15, 21, false", "15, 15, false"})
  void acceptsOnlyAnAppendThatBeganAfterTheLastRejection(
      long positionBefore, long appendPosition, boolean expected) {
    assertThat(VerdictReader.isRangeAccepted(10, 20, positionBefore, appendPosition))
        .isEqualTo(expected);
  }
}
