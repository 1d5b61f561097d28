package io.sablewire.zonedb.write;

import com.google.common.base.Strings;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.job.EditPage;
import io.sablewire.zonedb.job.ImportJobStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The part of a {@link WorkingSet} that concerns import jobs. Only bulk writes read any. */
public final class ImportJobRows {
  /**
   * Asks for the open job of a zone.
   *
   * @param mergedVersion the version after which the zone's edits are read too; null for none
   */
  public record Query(long zoneId, @Nullable DomainVersion mergedVersion) {}

  /**
   * A locked, open job.
   *
   * @param runnerId 0 if no process has claimed it
   * @param isStalled whether its upload has stopped, so that another bulk write may replace it
   */
  public record OpenJob(long id, long runnerId, long mergedVersion, boolean isStalled) {}

  private static final String LOCK_JOB =
      """
      SELECT id, runner_id, merged_version, %s FROM import_jobs
      WHERE zone_id = ? AND ended_at IS NULL FOR UPDATE
      """
          .formatted(ImportJobStore.IS_STALLED);

  private static final String COMMIT_JOB =
      """
      UPDATE import_jobs SET state = 'committed', ended_at = now(), plan = NULL, progress = 1,
        version = ?, outcome = nullif(?, '')
      WHERE id = ?
      """;

  private static final String FAIL_JOBS =
      """
      SELECT abort_import_jobs(ARRAY(SELECT id FROM import_jobs WHERE ended_at IS NULL AND %s),
        'failed', ?, ?)
      """;

  private final Map<Long, OpenJob> jobsByZoneId = new HashMap<>();
  private final Map<Long, EditPage> editsByZoneId = new HashMap<>();
  private final List<Consumer<Pipeline>> statements = new ArrayList<>();

  ImportJobRows() {}

  /** Follows the statement that locks the zone's domain. */
  void addQuery(Pipeline pipeline, Query query) {
    pipeline.addQuery(
        LOCK_JOB,
        row ->
            jobsByZoneId.put(
                query.zoneId(),
                new OpenJob(row.getLong(1), row.getLong(2), row.getLong(3), row.getBoolean(4))),
        query.zoneId());
    if (query.mergedVersion() != null) {
      EditPage page = new EditPage(query.zoneId(), query.mergedVersion());
      page.addStatements(pipeline, Long.MAX_VALUE);
      editsByZoneId.put(query.zoneId(), page);
    }
  }

  /** Precedes the statements on generations. */
  void addWriteStatements(Pipeline pipeline) {
    statements.forEach(statement -> statement.accept(pipeline));
  }

  public @Nullable OpenJob findOpenJob(long zoneId) {
    return jobsByZoneId.get(zoneId);
  }

  public @Nullable EditPage findEdits(long zoneId) {
    return editsByZoneId.get(zoneId);
  }

  /** Ends an open job with {@code change}. {@code outcome} is the JSON of its reply. */
  public void commitJob(long jobId, Change change, @Nullable String outcome) {
    statements.add(
        pipeline ->
            pipeline.addCommand(
                COMMIT_JOB, change.version().number(), Strings.nullToEmpty(outcome), jobId));
  }

  /** Fails the open job of a zone, if it has one, with an HTTP {@code status}. */
  public void failZoneJob(long zoneId, int status, String detail) {
    statements.add(
        pipeline ->
            pipeline.addCommand(FAIL_JOBS.formatted("zone_id = ?"), zoneId, status, detail));
  }

  /** Fails the open jobs of all zones of {@code domain}. */
  public void failDomainJobs(DnsName domain, int status, String detail) {
    statements.add(
        pipeline ->
            pipeline.addCommand(
                FAIL_JOBS.formatted("domain = ?"), domain.toString(), status, detail));
  }
}
