package io.sablewire.cli.backup;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs one step on all shards at once. */
final class ParallelTasks {
  interface Step<T> {
    void run(T input) throws Exception;
  }

  private ParallelTasks() {}

  /** Waits for every step, and then throws the first failure. */
  static <T> void runAll(List<T> inputs, Step<T> step)
      throws ExecutionException, InterruptedException {
    List<Callable<T>> tasks =
        Lists.transform(
            inputs,
            input ->
                () -> {
                  step.run(input);
                  return input;
                });
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<T> result : executor.invokeAll(tasks)) {
        result.get();
      }
    }
  }
}
