package io.sablewire.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.List;
import org.junit.jupiter.api.Test;

final class AnswerTallyTest {
  private static final String OLD_ADDRESS = "192.0.2.1";
  private static final String NEW_ADDRESS = "192.0.2.2";

  private final AnswerTally tally = new AnswerTally("edge-1");

  @Test
  void refusesOldAnswerAfterNewAnswer() {
    addAnswer(OLD_ADDRESS);
    addAnswer(OLD_ADDRESS);
    addAnswer(NEW_ADDRESS);
    assertThat(tally)
        .hasToString("edge-1 gave 2 answers from the old zone, then 1 from the new zone");
    assertThatIllegalStateException().isThrownBy(() -> addAnswer(OLD_ADDRESS));
  }

  @Test
  void refusesAnswerOfNeitherZone() {
    assertThatIllegalStateException().isThrownBy(this::addAnswer);
    assertThatIllegalStateException().isThrownBy(() -> addAnswer(OLD_ADDRESS, NEW_ADDRESS));
  }

  private void addAnswer(String... addresses) {
    tally.addAnswer("host1.example.", List.of(addresses), OLD_ADDRESS, NEW_ADDRESS);
  }
}
