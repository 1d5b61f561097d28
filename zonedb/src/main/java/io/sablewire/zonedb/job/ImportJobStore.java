package io.sablewire.zonedb.job;

import static java.util.Objects.requireNonNull;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.runtime.Backoff;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.PrimaryConnection;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.SqlErrors;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.write.RequestId;
import io.sablewire.zonedb.write.StalledSessions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The API nodes' statements on import jobs, except the commit. Each method is one round trip, so a
 * paused node holds no lock, and retries during a failover or a move. Thread-safe; methods block.
 *
 * <p>Locks are taken in the order domain, job, generation. Times only decide when a job changes
 * hands: {@code runner_id} fences every write of the former runner.
 */
public final class ImportJobStore {
  public static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

  static final SessionProfile PROFILE =
      SessionProfile.createIndexed(
          "import-job",
          3,
          Duration.ofSeconds(15),
          Map.of("lock_timeout", "1s", "idle_in_transaction_session_timeout", "5s"));

  /** The condition that another import or a rollback may replace an open job. */
  public static final String IS_STALLED =
      "state = 'loading' AND active_at < now() - interval '10 seconds'";

  /** A separate pool, so that waits for domain locks delay no heartbeat. */
  private static final SessionProfile START_PROFILE =
      SessionProfile.createIndexed(
          "import-start", 2, Duration.ofSeconds(15), Map.of("lock_timeout", "100ms"));

  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(15);
  private static final int MAX_LIST_SIZE = 100;
  private static final String IS_RUNNER_SILENT = "runner_active_at < now() - interval '5 seconds'";
  private static final String IS_OWNED =
      "zone_id & 255 = ANY ((SELECT get_owned_partitions())::int[])";
  private static final String IS_CLAIMABLE =
      "id = ? AND ended_at IS NULL AND coalesce(runner_id = ?, true)";
  private static final String SELECT_JOBS = "SELECT " + ImportJob.COLUMNS + " FROM import_jobs ";

  private static final String LOCK_DOMAIN =
      "SELECT FROM domains WHERE name = (SELECT domain FROM zones WHERE id = ?) FOR NO KEY UPDATE";

  private static final String REPLACE_STALLED_JOB =
      """
      SELECT abort_import_jobs(ARRAY(SELECT id FROM import_jobs
          WHERE zone_id = ? AND ended_at IS NULL AND request_id <> ? AND %s),
        'failed', 409, 'The upload stalled, and another import or rollback replaced it')
      """
          .formatted(IS_STALLED);

  private static final String JOIN_JOB =
      """
      UPDATE import_jobs SET request_count = request_count + 1, active_at = now()
      WHERE zone_id = ? AND ended_at IS NULL AND request_id = ? AND request_fingerprint = ?
      """;

  private static final String INSERT_JOB =
      """
      INSERT INTO import_jobs (id, zone_id, domain, start_version, start_token, merged_version,
        request_id, request_fingerprint)
      SELECT generate_zone_id(partition), id, domain, domains.version, history_token, domains.version, ?, ?
      FROM zones JOIN domains ON name = domain
      WHERE id = ? AND NOT deleted AND coalesce(nullif(?::bigint, -1) BETWEEN zones.version AND domains.version, true)
        AND NOT EXISTS (SELECT FROM changes WHERE request_id = ?)
      ON CONFLICT (zone_id) WHERE ended_at IS NULL DO NOTHING RETURNING id
      """;

  private static final String READ_ZONE =
      """
      SELECT deleted, settings, zones.version AS zone_version, domains.version,
        (SELECT min(version) FROM changes WHERE request_id = ?) AS saved_version
      FROM zones JOIN domains ON name = domain WHERE id = ?
      """;

  private static final String REFRESH_JOB =
      """
      WITH job AS (
        UPDATE import_jobs SET active_at = now(),
          progress = CASE WHEN state = 'loading' AND coalesce(runner_id = ?, true) THEN ? ELSE progress END,
          runner_active_at = CASE WHEN runner_id = ? THEN now() ELSE runner_active_at END
        WHERE id = ? AND ended_at IS NULL RETURNING generation)
      UPDATE detached_generations SET updated_at = now()
      WHERE generation = (SELECT generation FROM job) AND state = 'importing'
      """;

  /** The second part discards what the previous runner has loaded. */
  private static final String REPLACE_RUNNER =
      """
      WITH previous AS (
        SELECT id, generation FROM import_jobs WHERE id = ? AND state = 'loading' AND (%s) FOR UPDATE),
      retired AS (
        UPDATE detached_generations SET state = 'retired'
        WHERE generation = (SELECT generation FROM previous) AND state = 'importing')
      UPDATE import_jobs SET runner_id = nullif(?::bigint, 0), runner_active_at = now(), generation = NULL,
        merged_version = start_version
      WHERE id = (SELECT id FROM previous) RETURNING id
      """;

  private static final String CREATE_GENERATION =
      """
      WITH job AS (
        UPDATE import_jobs SET runner_id = ?, runner_active_at = now(),
          generation = coalesce(generation, ? * generate_zone_id((zone_id & 255)::int))
        WHERE %s RETURNING generation, zone_id),
      inserted AS (
        INSERT INTO detached_generations (generation, zone_id, state, rrset_count, record_count)
        SELECT generation, zone_id, 'importing', 0, 0 FROM job ON CONFLICT DO NOTHING)
      SELECT generation FROM job
      """
          .formatted(IS_CLAIMABLE);

  private static final String SEAL_NAMES =
      """
      UPDATE detached_generations SET sealed_key = greatest(sealed_key, ?::bytea)
      WHERE generation = ? AND state = 'importing' RETURNING generation
      """;

  private static final String MARK_LOADED =
      """
      UPDATE import_jobs SET state = 'loaded', runner_id = ?, runner_active_at = now(),
        progress = 0, builder_active_at = now(), generation = nullif(?::bigint, 0), needs_image = ?, plan = ?
      WHERE %s RETURNING id
      """
          .formatted(IS_CLAIMABLE);

  private static final String ADOPT_JOBS =
      """
      UPDATE import_jobs SET runner_id = ?, runner_active_at = now() WHERE id = ANY (ARRAY(
        SELECT id FROM import_jobs WHERE ended_at IS NULL AND state = 'loaded' AND %s AND %s
        LIMIT 16 FOR UPDATE SKIP LOCKED))
      RETURNING plan, %s
      """
          .formatted(IS_RUNNER_SILENT, IS_OWNED, ImportJob.COLUMNS);

  /** A client may stall for 90 s, during which its node sends no heartbeat. */
  private static final String FAIL_ABANDONED_JOBS =
      """
      SELECT abort_import_jobs(ids, 'failed', 503, 'The API node stopped before it had loaded the file')
      FROM (SELECT array_agg(id) AS ids FROM (
        SELECT id FROM import_jobs WHERE ended_at IS NULL AND state = 'loading'
          AND active_at < now() - interval '2 minutes' AND %s FOR UPDATE SKIP LOCKED) AS job) AS jobs
      WHERE ids IS NOT NULL
      """
          .formatted(IS_OWNED);

  private static final String DELETE_OLD_JOBS =
      """
      DELETE FROM import_jobs WHERE id = ANY (ARRAY(
        SELECT id FROM import_jobs WHERE ended_at < now() - interval '24 hours' AND %s
        ORDER BY ended_at LIMIT 1000 FOR UPDATE SKIP LOCKED))
      """
          .formatted(IS_OWNED);

  /** Packed generations are large, unless a test lowers the threshold, so both tables count. */
  private static final String FIND_LARGE_POINT =
      """
      SELECT generation FROM detached_generations AS point
      WHERE domain = (SELECT domain FROM zones WHERE id = ?) AND zone_id = ? AND replaced_version = ?
        AND replaced_at IS NOT NULL AND ? < (
          SELECT sum(size) FROM (
            SELECT rrset_count AS size FROM name_segments WHERE generation = point.generation
            UNION ALL SELECT 1 FROM rrsets WHERE generation = point.generation LIMIT ?) AS sizes)
      """;

  /**
   * What {@link #startJob} found under the domain's lock.
   *
   * @param isSaved whether a change has the request's id
   * @param job if {@code isSaved}, the job that committed it, unless that has expired; otherwise
   *     the zone's open job, which may belong to another request
   * @param isCreated whether {@code job} is new
   */
  public record Start(
      boolean isZoneDeleted,
      ZoneSettings settings,
      long zoneVersion,
      long domainVersion,
      boolean isSaved,
      @Nullable ImportJob job,
      boolean isCreated) {}

  /** A loaded job whose runner has stopped. */
  public record AdoptedJob(ImportJob job, String plan) {}

  @FunctionalInterface
  interface Transaction<T> {
    /** {@code pipeline} starts with the partition's fence. */
    T execute(Pipeline pipeline, PrimaryConnection connection) throws SQLException;
  }

  private final ZoneDatabase database;

  public ImportJobStore(ZoneDatabase database) {
    this.database = database;
  }

  /**
   * Joins the zone's open job if it has {@code requestId}. Otherwise creates one, unless the zone
   * is deleted, has an open job, fails {@code ifMatchVersion}, or has saved the request.
   */
  public Optional<Start> startJob(long zoneId, RequestId requestId, @Nullable Long ifMatchVersion)
      throws SQLException {
    return runTransaction(
        zoneId,
        START_PROFILE,
        (pipeline, connection) -> {
          List<Long> createdIds = new ArrayList<>();
          List<ImportJob> jobs = new ArrayList<>();
          List<Start> starts = new ArrayList<>();
          Object id = requestId.id();
          int fingerprint = requestId.fingerprint();
          pipeline
              .addCommand(LOCK_DOMAIN, zoneId)
              .addCommand(REPLACE_STALLED_JOB, zoneId, id)
              .addCommand(JOIN_JOB, zoneId, id, fingerprint)
              .addQuery(
                  INSERT_JOB,
                  row -> createdIds.add(row.getLong(1)),
                  id,
                  fingerprint,
                  zoneId,
                  ifMatchVersion == null ? -1L : ifMatchVersion,
                  id)
              .addQuery(
                  SELECT_JOBS + "WHERE zone_id = ? AND ended_at IS NULL",
                  row -> jobs.add(ImportJob.readRow(row)),
                  zoneId)
              .addQuery(
                  SELECT_JOBS + "WHERE request_id = ? AND state = 'committed'",
                  row -> jobs.add(ImportJob.readRow(row)),
                  id)
              .addQuery(
                  READ_ZONE,
                  row -> {
                    // An open job has version 0, as has a request that is not saved.
                    long savedVersion = row.getLong("saved_version");
                    starts.add(
                        new Start(
                            row.getBoolean("deleted"),
                            ZoneSettings.parse(row.getString("settings")),
                            row.getLong("zone_version"),
                            row.getLong("version"),
                            savedVersion != 0,
                            jobs.stream()
                                .filter(job -> job.version() == savedVersion)
                                .findAny()
                                .orElse(null),
                            !createdIds.isEmpty()));
                  },
                  id,
                  zoneId)
              .execute(connection);
          if (createdIds.isEmpty()) {
            connection.confirmReads();
          }
          return starts.stream().findAny();
        });
  }

  /** Returns the job in a state that survives a failover. */
  public Optional<ImportJob> findJob(long zoneId, long jobId) throws SQLException {
    return queryRows(
            zoneId, SELECT_JOBS + "WHERE id = ? AND zone_id = ?", ImportJob::readRow, jobId, zoneId)
        .stream()
        .findAny();
  }

  /** Returns whether the zone has a job that another import cannot replace. */
  public boolean hasRunningJob(long zoneId) throws SQLException {
    String sql =
        "SELECT 1 FROM import_jobs WHERE zone_id = ? AND ended_at IS NULL AND NOT (%s)"
            .formatted(IS_STALLED);
    return !queryRows(zoneId, sql, _ -> true, zoneId).isEmpty();
  }

  /** Returns the zone's newest jobs, newest first. */
  public List<ImportJob> listJobs(long zoneId) throws SQLException {
    return queryRows(
        zoneId,
        SELECT_JOBS + "WHERE zone_id = ? ORDER BY id DESC LIMIT ?",
        ImportJob::readRow,
        zoneId,
        MAX_LIST_SIZE);
  }

  /** Returns the oldest open jobs of each shard. The result is not confirmed by a standby. */
  public List<ImportJob> listOpenJobs() throws SQLException {
    List<ImportJob> jobs = new ArrayList<>();
    for (Shard shard : database.getShards()) {
      try (Connection connection = shard.getUnconfirmedConnection(PROFILE)) {
        jobs.addAll(
            Pipeline.queryRows(
                connection,
                SELECT_JOBS + "WHERE ended_at IS NULL AND " + IS_OWNED + " ORDER BY id LIMIT ?",
                ImportJob::readRow,
                MAX_LIST_SIZE));
      }
    }
    return jobs;
  }

  /** Returns the plan of a loaded job; empty in every other state. */
  public Optional<String> findPlan(ImportJob job) throws SQLException {
    return queryRows(
            job.zoneId(),
            "SELECT plan FROM import_jobs WHERE id = ? AND plan IS NOT NULL",
            row -> row.getString(1),
            job.id())
        .stream()
        .findAny();
  }

  /** Returns the generation of a rollback point, if it has more than {@code rrsetCount} RRsets. */
  public Optional<Long> findLargePoint(long zoneId, long version, int rrsetCount)
      throws SQLException {
    return queryRows(
            zoneId,
            FIND_LARGE_POINT,
            row -> row.getLong(1),
            zoneId,
            zoneId,
            version,
            rrsetCount,
            rrsetCount + 1)
        .stream()
        .findAny();
  }

  /**
   * Records a heartbeat of one of the job's requests, which may be its runner. {@code loadProgress}
   * is from 0 to 1.
   */
  public void refreshJob(ImportJob job, long runnerId, double loadProgress) throws SQLException {
    runTransaction(
        job.zoneId(),
        PROFILE,
        (pipeline, connection) -> {
          pipeline
              .addCommand(REFRESH_JOB, runnerId, loadProgress, runnerId, job.id())
              .execute(connection);
          return true;
        });
  }

  /** Becomes the runner of a loading job, unless it has another one that sends heartbeats. */
  public boolean claimJob(ImportJob job, long runnerId) throws SQLException {
    String sql = REPLACE_RUNNER.formatted("coalesce(runner_id = ?, true) OR " + IS_RUNNER_SILENT);
    return !updateRows(job, sql, job.id(), runnerId, runnerId).isEmpty();
  }

  /** Claims the job and gives it a generation. Empty if it has ended or has another runner. */
  public Optional<Long> createGeneration(ImportJob job, long runnerId, boolean isPacked)
      throws SQLException {
    return updateRows(job, CREATE_GENERATION, runnerId, isPacked ? -1 : 1, job.id(), runnerId)
        .stream()
        .findAny();
  }

  /** Lets builders compile the names below {@code key}, all of which {@code generation} has. */
  public void sealNames(ImportJob job, long generation, Bytes key) throws SQLException {
    var _ = updateRows(job, SEAL_NAMES, key.array(), generation);
  }

  /** Claims the job and stores its plan. Returns false if it has ended or has another runner. */
  public boolean markLoaded(
      ImportJob job, long runnerId, long generation, boolean needsImage, String plan)
      throws SQLException {
    return !updateRows(job, MARK_LOADED, runnerId, generation, needsImage, plan, job.id(), runnerId)
        .isEmpty();
  }

  /**
   * Records that a request has failed with an HTTP {@code status}. A loading job goes on if it has
   * other requests, and a loaded one if it has another runner. Returns false if it had ended.
   */
  public boolean leaveJob(ImportJob job, long runnerId, int status, String detail)
      throws SQLException {
    return runTransaction(
        job.zoneId(),
        PROFILE,
        (pipeline, connection) -> {
          List<Long> openIds = new ArrayList<>();
          pipeline
              .addQuery(
                  """
                  UPDATE import_jobs SET request_count = request_count - 1
                  WHERE id = ? AND ended_at IS NULL RETURNING id
                  """,
                  row -> openIds.add(row.getLong(1)),
                  job.id())
              .addCommand(
                  """
                  SELECT abort_import_jobs(ARRAY(SELECT id FROM import_jobs WHERE id = ?
                    AND CASE state WHEN 'loaded' THEN runner_id = ? ELSE request_count <= 0 END), 'failed', ?, ?)
                  """,
                  job.id(),
                  runnerId,
                  status,
                  detail.replace('\0', ' '))
              .addCommand(REPLACE_RUNNER.formatted("runner_id = ?"), job.id(), runnerId, 0L)
              .execute(connection);
          return !openIds.isEmpty();
        });
  }

  /** Cancels the job if it is open, and returns its final state. */
  public Optional<ImportJob> cancelJob(long zoneId, long jobId) throws SQLException {
    queryRows(
        zoneId,
        """
        SELECT abort_import_jobs(ARRAY(SELECT id FROM import_jobs WHERE id = ? AND zone_id = ?),
          'cancelled', 409, 'The import was cancelled; nothing changed')
        """,
        _ -> true,
        jobId,
        zoneId);
    return findJob(zoneId, jobId);
  }

  /**
   * Reads the next edits after {@code afterVersion}, up to {@code maxVersion}, which is a saved
   * version or {@link Long#MAX_VALUE}.
   */
  public EditPage readEdits(ImportJob job, DomainVersion afterVersion, long maxVersion)
      throws SQLException {
    return runTransaction(
        job.zoneId(),
        PROFILE,
        (pipeline, connection) -> {
          EditPage page = new EditPage(job.zoneId(), afterVersion);
          page.addStatements(pipeline, maxVersion).execute(connection);
          if (maxVersion == Long.MAX_VALUE) {
            connection.confirmReads();
          }
          return page;
        });
  }

  /**
   * Fails the loading jobs of stopped nodes, deletes old jobs, and makes {@code runnerId} the
   * runner of the loaded jobs that have lost theirs.
   */
  public List<AdoptedJob> maintainJobs(Shard shard, long runnerId) throws SQLException {
    List<AdoptedJob> jobs = new ArrayList<>();
    try (Connection connection = shard.getUnconfirmedConnection(PROFILE)) {
      new Pipeline()
          .addFence(shard, IntStream.empty())
          .addCommand(FAIL_ABANDONED_JOBS)
          .addCommand(DELETE_OLD_JOBS)
          .addQuery(
              ADOPT_JOBS,
              row ->
                  jobs.add(
                      new AdoptedJob(
                          ImportJob.readRow(row), requireNonNull(row.getString("plan")))),
              runnerId)
          .execute(connection);
    }
    return jobs;
  }

  /** Returns the first column. A result without rows is no proof: read the job to find out why. */
  private List<Long> updateRows(ImportJob job, String sql, Object... values) throws SQLException {
    return runTransaction(
        job.zoneId(),
        PROFILE,
        (pipeline, connection) -> {
          List<Long> rows = new ArrayList<>();
          pipeline.addQuery(sql, row -> rows.add(row.getLong(1)), values).execute(connection);
          return rows;
        });
  }

  private <T> List<T> queryRows(
      long zoneId, String sql, Pipeline.RowMapper<T> mapper, Object... values) throws SQLException {
    return runTransaction(
        zoneId,
        PROFILE,
        (pipeline, connection) -> {
          List<T> rows = new ArrayList<>();
          pipeline.addQuery(sql, row -> rows.add(mapper.mapRow(row)), values).execute(connection);
          connection.confirmReads();
          return rows;
        });
  }

  <T> T runTransaction(long zoneId, SessionProfile profile, Transaction<T> transaction)
      throws SQLException {
    return new Backoff(Duration.ofMillis(10), Duration.ofMillis(500))
        .runWithRetries(
            RETRY_TIMEOUT,
            error -> error instanceof SQLException sql && SqlErrors.isTransient(sql),
            () -> {
              Shard shard = database.getShard(zoneId);
              try (PrimaryConnection connection = shard.getUnconfirmedConnection(profile)) {
                return transaction.execute(
                    new Pipeline().addFence(shard, IntStream.of(Partitions.getPartition(zoneId))),
                    connection);
              } catch (SQLException e) {
                if (SqlErrors.isLockTimeout(e)) {
                  StalledSessions.terminateSessions(shard);
                }
                throw e;
              }
            });
  }
}
