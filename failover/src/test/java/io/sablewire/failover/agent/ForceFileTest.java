package io.sablewire.failover.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.failover.rules.Observation.PrimaryHealth;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForceFileTest {
  @Test
  void distrustsAHealthyPrimaryUntilItHasAnsweredAgain(@TempDir Path directory) throws IOException {
    AwakeClock clock = new AwakeClock();
    ForceFile file = new ForceFile(directory.resolve("force"), clock);
    file.observeRequest(true);
    clock.advanceTime(Duration.ofMinutes(1));
    Files.createFile(directory.resolve("force"));
    file.observeRequest(true);

    assertThat(file.mayPostdateAnswer(PrimaryHealth.HEALTHY)).isTrue();
    assertThat(file.mayPostdateAnswer(PrimaryHealth.FAILED)).isFalse();
    clock.advanceTime(PrimaryProbe.LATE_TIMEOUT.multipliedBy(2));
    file.observeRequest(true);
    assertThat(file.mayPostdateAnswer(PrimaryHealth.HEALTHY)).isFalse();
  }
}
