package io.sablewire.core;

import static io.sablewire.core.KnownBug.Interceptor.expectFailure;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class KnownBugTest {
  @Test
  void acceptsOnlyAFailedAssertion() {
    assertThatCode(() -> runThrowingTest(new AssertionError())).doesNotThrowAnyException();
    assertThatThrownBy(() -> runThrowingTest(new IOException())).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> expectFailure("id", () -> null)).hasMessageContaining("bug=id passed");
  }

  private static void runThrowingTest(Throwable error) throws Throwable {
    expectFailure(
        "id",
        () -> {
          throw error;
        });
  }
}
