package io.sablewire.launcher.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LockFileTest {
  @Test
  void locksFilesWithEqualHashCodesIndependently(@TempDir Path directory) throws Exception {
    Path outer = directory.resolve("Aa");
    Path inner = directory.resolve("BB");
    assertThat(outer).hasSameHashCodeAs(inner);
    FutureTask<String> task =
        new FutureTask<>(() -> PrivateFiles.callWithLock(inner, () -> "done"));

    String result =
        PrivateFiles.callWithLock(
            outer,
            () -> {
              Thread.ofPlatform().daemon().start(task);
              return task.get(60, SECONDS);
            });

    assertThat(result).isEqualTo("done");
  }
}
