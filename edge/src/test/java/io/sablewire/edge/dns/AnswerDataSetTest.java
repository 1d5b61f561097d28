package io.sablewire.edge.dns;

import static org.junit.jupiter.api.Assertions.assertAll;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class AnswerDataSetTest {
  @Test
  void answersEveryCaseFromCompiledKeys() throws IOException {
    assertAll(AnswerCase.loadCases().stream().map(answerCase -> () -> assertCase(answerCase)));
  }

  private static void assertCase(AnswerCase answerCase) throws IOException {
    ResponderFixture fixture = new ResponderFixture();
    fixture.addZone(answerCase.getOrigin().toString(), "{}", answerCase.getZoneText());
    answerCase.assertResponse(
        fixture.sendQuery(answerCase.createQuery(), false), ResponderFixture.VERSION);
  }
}
