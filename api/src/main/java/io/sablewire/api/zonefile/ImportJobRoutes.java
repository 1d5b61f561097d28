package io.sablewire.api.zonefile;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.primitives.Longs;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.api.http.ApiResponse;
import io.sablewire.api.http.RouteGroup;
import io.sablewire.api.http.Routes;
import io.sablewire.api.routes.ZoneAccess;
import io.sablewire.core.model.Labels;
import io.sablewire.zonedb.job.ImportJob;
import io.sablewire.zonedb.job.ImportJobStore;
import io.sablewire.zonedb.query.ZoneQueries;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Shows and cancels the jobs of imports and large rollbacks. */
public final class ImportJobRoutes implements RouteGroup {
  private static final String LIST_PATH = "/v1/zones/:id/imports";
  private static final String JOB_PATH = LIST_PATH + "/:import_id";

  /** {@code phase} and {@code progress} are described in docs/zone-files.md. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private record JobBody(
      String importId,
      String zoneId,
      String zoneName,
      String state,
      @Nullable String phase,
      double progress,
      String createdAt,
      @Nullable Long version,
      @Nullable Long keptEditCount,
      @Nullable ImportResult result,
      JobLease.@Nullable Failure error) {}

  private final ZoneQueries zones;
  private final ImportJobStore store;

  ImportJobRoutes(ZoneQueries zones, ImportJobStore store) {
    this.zones = zones;
    this.store = store;
  }

  @Override
  public void registerRoutes(Routes routes) {
    routes.addBlocking(HttpMethod.GET, "/v1/imports", this::listOpenJobs);
    routes.addBlocking(HttpMethod.GET, LIST_PATH, this::listJobs);
    routes.addBlocking(HttpMethod.GET, JOB_PATH, this::getJob);
    routes.addBlocking(HttpMethod.DELETE, JOB_PATH, this::cancelJob);
  }

  /** Reads the {@code Prefer} header of RFC 7240. */
  public static boolean prefersAsync(ApiRequest request) {
    return request.getContext().request().headers().getAll("Prefer").stream()
        .flatMap(header -> Arrays.stream(header.split("[,;]", -1)))
        .anyMatch(preference -> preference.strip().equalsIgnoreCase("respond-async"));
  }

  /** Returns the reply to a request whose job goes on in the background, and sets its headers. */
  public static ApiResponse acceptJob(ApiRequest request, long jobId) {
    request
        .getContext()
        .response()
        .putHeader("Preference-Applied", "respond-async")
        .putHeader(
            HttpHeaders.LOCATION, "/v1/zones/%d/imports/%d".formatted(request.getZoneId(), jobId));
    return new ApiResponse(202, Map.of("import_id", Long.toString(jobId)));
  }

  private ApiResponse listOpenJobs(ApiRequest request) throws SQLException {
    request.requireOperator("list the imports of all zones");
    return ApiResponse.ok(
        Map.of(
            "imports",
            store.listOpenJobs().stream()
                .sorted(Comparator.comparing(ImportJob::createdAt))
                .map(ImportJobRoutes::createBody)
                .toList()));
  }

  private ApiResponse listJobs(ApiRequest request) throws SQLException {
    return ApiResponse.ok(
        Map.of(
            "imports",
            store.listJobs(readZoneId(request)).stream()
                .map(ImportJobRoutes::createBody)
                .toList()));
  }

  private ApiResponse getJob(ApiRequest request) throws SQLException {
    return ApiResponse.ok(
        createBody(requireJob(request, store.findJob(readZoneId(request), parseJobId(request)))));
  }

  private ApiResponse cancelJob(ApiRequest request) throws SQLException {
    ImportJob job = requireJob(request, store.cancelJob(readZoneId(request), parseJobId(request)));
    if (job.state() == ImportJob.State.COMMITTED) {
      throw new ApiException(
          409,
          "The import id=%d was committed as version %d; a rollback undoes it"
              .formatted(job.id(), job.version()));
    }
    return ApiResponse.ok(createBody(job));
  }

  private long readZoneId(ApiRequest request) throws SQLException {
    return ZoneAccess.readZoneOrTombstone(zones, request).zone().id();
  }

  /** No job has the id 0. */
  private static long parseJobId(ApiRequest request) {
    Long jobId = Longs.tryParse(request.getPathParameter("import_id"));
    return jobId == null ? 0 : jobId;
  }

  private static ImportJob requireJob(ApiRequest request, Optional<ImportJob> job) {
    return job.orElseThrow(
        () ->
            new ApiException(
                404,
                "Import id=%s does not exist, or ended more than 24 hours ago"
                    .formatted(request.getPathParameter("import_id"))));
  }

  private static JobBody createBody(ImportJob job) {
    boolean isCommitted = job.state() == ImportJob.State.COMMITTED;
    String outcome = job.outcome();
    ImportResult result =
        isCommitted && outcome != null
            ? ImportPlan.parseJson(outcome, ImportResult.class).withVersion(job.version())
            : null;
    return new JobBody(
        Long.toString(job.id()),
        Long.toString(job.zoneId()),
        job.domain().toString(),
        job.isOpen() ? "staging" : Labels.getLabel(job.state()),
        getPhase(job),
        Math.round(job.progress() * 1000) / 1000.0,
        job.createdAt().toString(),
        isCommitted ? job.version() : null,
        result == null ? null : result.keptEditCount(),
        result,
        isCommitted || outcome == null
            ? null
            : ImportPlan.parseJson(outcome, JobLease.Failure.class));
  }

  private static @Nullable String getPhase(ImportJob job) {
    return switch (job.state()) {
      case LOADING -> job.generation() == 0 && job.progress() == 0 ? "reading" : "loading";
      case LOADED -> job.needsImage() && !job.isStaged() ? "distributing" : "committing";
      case COMMITTED, CANCELLED, FAILED -> null;
    };
  }
}
