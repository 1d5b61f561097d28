package io.sablewire.cli.commands;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.runtime.Backoff;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Shows, follows and cancels the jobs of imports and large rollbacks. */
final class ImportJobCommands {
  private ImportJobCommands() {}

  private static String getJobPath(String zoneId, String importId) {
    return ApiClient.getZonePath(zoneId) + "/imports/" + ApiClient.escapePathSegment(importId);
  }

  private static JsonNode listJobs(Session session, String zoneId) {
    return session
        .fetchJson(ApiRequest.get(ApiClient.getZonePath(zoneId) + "/imports"))
        .required("imports");
  }

  /** Returns {@code importId}, or the id of the zone's newest job if it is null. */
  private static String resolveId(Session session, String zoneId, @Nullable String importId) {
    if (importId != null) {
      return importId;
    }
    JsonNode jobs = listJobs(session, zoneId);
    if (jobs.isEmpty()) {
      throw new IllegalArgumentException("Zone %s has no recent import".formatted(zoneId));
    }
    return jobs.get(0).required("import_id").asText();
  }

  /** Draws the job's progress, and returns it once it is committed. Throws for any other end. */
  static JsonNode waitUntilCommitted(Session session, String zoneId, String importId) {
    Backoff backoff = new Backoff(Duration.ofMillis(10), Duration.ofMillis(250));
    try (ProgressBar progressBar = session.progressBar()) {
      while (true) {
        JsonNode job = session.fetchJson(ApiRequest.get(getJobPath(zoneId, importId)));
        String state = job.required("state").asText();
        if (state.equals("committed")) {
          return job;
        }
        if (!state.equals("staging")) {
          throw new IllegalStateException(
              "Import %s: state=%s: %s"
                  .formatted(importId, state, Printer.formatValue(job.at("/error/detail"))));
        }
        progressBar.drawFraction(job.path("phase").asText(), job.path("progress").asDouble());
        LockSupport.parkNanos(backoff.computeNextDelay().toNanos());
      }
    } catch (CompletionException e) {
      throw new IllegalStateException(
          "Import %s may still commit, but its state cannot be read: %s. Run: zones import-status %s %1$s"
              .formatted(importId, Throwables.getRootCause(e).getMessage(), zoneId),
          e);
    }
  }

  /** Draws the load of an uploaded file, during which its request gets no reply. Thread-safe. */
  static final class LoadProgress implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final Session session;
    private final CountDownLatch closed = new CountDownLatch(1);

    LoadProgress(Session session, String zoneId) {
      this.session = session;
      if (session.progressBar().isEnabled()) {
        Thread.startVirtualThread(() -> pollJob(zoneId));
      }
    }

    private void pollJob(String zoneId) {
      while (!Uninterruptibles.awaitUninterruptibly(closed, POLL_INTERVAL)) {
        try {
          drawJob(listJobs(session, zoneId).path(0));
        } catch (CompletionException _) {
          // The upload reports any failure that matters.
        }
      }
    }

    private synchronized void drawJob(JsonNode job) {
      if (closed.getCount() > 0 && job.path("phase").asText().equals("loading")) {
        session.progressBar().drawFraction("loading", job.path("progress").asDouble());
      }
    }

    @Override
    public synchronized void close() {
      closed.countDown();
    }
  }

  @Command(name = "imports", description = "Lists a zone's imports of the last day, newest first.")
  static final class ListJobs implements Callable<Integer> {
    @Mixin private SessionOptions options;

    @Parameters(paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION)
    private String zone;

    @Override
    public Integer call() {
      return options.runSession(
          session ->
              session
                  .printer()
                  .printRows(
                      listJobs(session, session.findZoneId(zone)).valueStream(),
                      "import_id",
                      "created_at",
                      "state",
                      "phase",
                      "progress",
                      "version"));
    }
  }

  /** Names one import of a zone. */
  static final class JobArguments {
    @Parameters(index = "0", paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION)
    private String zone;

    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "IMPORT_ID",
        description = "Default: the zone's newest import.")
    private @Nullable String importId;
  }

  @Command(
      name = "import-status",
      description = "Shows an import. With --wait, follows it until its change is served.")
  static final class Status implements Callable<Integer> {
    @Mixin private SessionOptions options;
    @Mixin private WaitOptions wait;
    @Mixin private JobArguments arguments;

    @Override
    public Integer call() {
      return options.runSession(
          session -> {
            String zoneId = session.findZoneId(arguments.zone);
            String id = resolveId(session, zoneId, arguments.importId);
            if (wait.isEnabled()) {
              session.reportWrite(zoneId, waitUntilCommitted(session, zoneId, id), wait);
            } else {
              session
                  .printer()
                  .printObject(session.fetchJson(ApiRequest.get(getJobPath(zoneId, id))));
            }
          });
    }
  }

  @Command(name = "cancel-import", description = "Cancels an import that is not yet committed.")
  static final class Cancel implements Callable<Integer> {
    @Mixin private SessionOptions options;
    @Mixin private JobArguments arguments;

    @Override
    public Integer call() {
      return options.runSession(
          session -> {
            String zoneId = session.findZoneId(arguments.zone);
            String id = resolveId(session, zoneId, arguments.importId);
            JsonNode job =
                session.fetchJson(new ApiRequest("DELETE", getJobPath(zoneId, id), null));
            session
                .printer()
                .printResult(job, "Import %s: state=%s".formatted(id, job.path("state").asText()));
          });
    }
  }
}
