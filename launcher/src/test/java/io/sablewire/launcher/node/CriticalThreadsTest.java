package io.sablewire.launcher.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CriticalThreadsTest {
  /** A process whose watch fails, and which would otherwise exit with 0. */
  public static void main(String[] arguments) throws InterruptedException {
    new ProgressWatch(() -> Long.parseLong("no metric"), Duration.ofMillis(100), () -> {})
        .startThread("watch");
    Thread.sleep(Duration.ofSeconds(60));
  }

  @Test
  void haltsTheProcessAfterAnUncaughtException() {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classPath = System.getProperty("java.class.path");

    assertThatThrownBy(
            () -> Commands.run(List.of(java, "-cp", classPath, getClass().getName()), ""))
        .hasMessageContaining("Uncaught exception in thread=watch");
  }
}
