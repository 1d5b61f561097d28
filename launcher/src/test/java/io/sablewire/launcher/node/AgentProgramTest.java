package io.sablewire.launcher.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AgentProgramTest {
  /** Fails in a second thread after the agent's start has failed, and would then exit with 0. */
  public static void main(String[] arguments) throws InterruptedException {
    try {
      AgentProgram.main(arguments);
    } catch (Exception _) {
      Thread.ofPlatform().daemon().name("probe").start(() -> Long.parseLong("no number")).join();
    }
  }

  @Test
  void haltsTheProcessAfterAnUncaughtExceptionInAnyThread(@TempDir Path directory) {
    List<String> command =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            getClass().getName(),
            directory.resolve("missing.json").toString());

    assertThatThrownBy(() -> Commands.run(command, ""))
        .hasMessageContaining("Uncaught exception in thread=probe");
  }
}
