package io.sablewire.checker.client;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;

/** Repeats calls that fail while nodes are down. */
public final class Retries {
  /** How long a cluster may take to complete a request or to recover from a fault. */
  public static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);

  private static final long MAX_DELAY_MILLIS = 2000;

  /** A call that may be repeated. */
  public interface Call<T> {
    T call() throws IOException, SQLException, ExecutionException, InterruptedException;
  }

  private Retries() {}

  public static <T> T callUntilSuccess(Call<T> call) throws IOException, InterruptedException {
    return callUntilSuccess(RECOVERY_TIMEOUT, call);
  }

  /** Throws the last error once {@code timeout} has elapsed. */
  public static <T> T callUntilSuccess(Duration timeout, Call<T> call)
      throws IOException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (true) {
      try {
        return call.call();
      } catch (IOException | SQLException | ExecutionException e) {
        if (stopwatch.elapsed().compareTo(timeout) > 0) {
          throw new IOException("Still failing after timeout=" + timeout + ": " + e, e);
        }
      }
      Thread.sleep(Math.clamp(stopwatch.elapsed().toMillis() / 6, 10, MAX_DELAY_MILLIS));
    }
  }

  public static void waitUntil(String description, Duration timeout, Call<Boolean> condition)
      throws IOException, InterruptedException {
    callUntilSuccess(
        timeout,
        () -> {
          if (!condition.call()) {
            throw new IOException("expected " + description);
          }
          return true;
        });
  }
}
