package io.sablewire.api.zonefile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.sablewire.api.http.ProblemResponses;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillSpaceTest {
  @Test
  void reportsDiskErrorAsUnavailability(@TempDir Path directory) {
    SpillSpace space = new SpillSpace(directory.resolve("absent"), 1 << 20);

    assertThat(ProblemResponses.classifyFailure(catchThrowable(space::createFile)).getStatus())
        .isEqualTo(503);
  }
}
