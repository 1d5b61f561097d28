package io.sablewire.launcher.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JoinProgressTest {
  @ParameterizedTest
  @CsvSource({
    "false, unattached, true",
    "false, observer, true",
    "false, observer unattached, true",
    "true, observer unattached-voted, true",
    "false, -1, false",
    "false, observer follower unattached, false",
    "true, unattached, false",
    "true, follower prospective, false"
  })
  void stallsOnlyWhileAControllerThatIsNoVoterSeesNoCommit(
      boolean isVoterAtStart, String states, boolean isStallExpected) {
    AtomicReference<String> state = new AtomicReference<>();
    JoinProgress progress = new JoinProgress(isVoterAtStart, state::get, () -> 7);
    long value = 0;
    for (String next : Splitter.on(' ').split(states)) {
      state.set(next);
      value = progress.getAsLong();
    }

    assertThat(progress.getAsLong() == value).isEqualTo(isStallExpected);
  }
}
