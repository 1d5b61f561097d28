package io.sablewire.cli.commands;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --wait} option of write commands. */
final class WaitOptions {
  private static final long LONG_POLL_MILLIS = 500;

  @Option(
      names = "--wait",
      description = "Returns when every reachable edge node serves the change.")
  private boolean isRequested;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "Waits, but fails after this time. Default: no limit.")
  private @Nullable Long timeoutSeconds;

  boolean isEnabled() {
    return isRequested || timeoutSeconds != null;
  }

  /** Returns the status of the change once it is {@code in_sync}; throws if its build fails. */
  JsonNode waitUntilLive(Session session, String zoneId, long version) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    try (ProgressBar progressBar = session.progressBar()) {
      while (true) {
        JsonNode change =
            session.client().getChangeStatus(zoneId, version, LONG_POLL_MILLIS).join();
        String status = change.required("status").asText();
        if (status.equals("in_sync")) {
          return change;
        }
        // A deleted zone has a change status but no build status.
        JsonNode build =
            session
                .client()
                .send(ApiRequest.get(ApiClient.getZonePath(zoneId)))
                .join()
                .parseJson()
                .path("build");
        if (status.equals("failed")
            || (timeoutSeconds != null && stopwatch.elapsed().toSeconds() >= timeoutSeconds)) {
          throw new IllegalStateException(
              "Zone %s: version %d is saved but not live after %s: status=%s reason=%s"
                  .formatted(
                      zoneId, version, stopwatch, status, build.path("reason").asText("none")));
        }
        progressBar.drawFraction(
            status.equals("delayed") ? "building" : "waiting", build.path("progress").asDouble());
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
      }
    } catch (CompletionException e) {
      throw new IllegalStateException(
          "Zone %s: version %d is saved, but its status cannot be read: %s"
              .formatted(zoneId, version, Throwables.getRootCause(e).getMessage()),
          e);
    }
  }
}
