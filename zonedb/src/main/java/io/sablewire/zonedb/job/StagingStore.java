package io.sablewire.zonedb.job;

import static java.util.Objects.requireNonNullElse;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.Partitions;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.PrimaryConnection;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** The builders' view of the import jobs that wait for an image. Thread-safe; methods block. */
public final class StagingStore {
  private static final SessionProfile PROFILE =
      SessionProfile.createIndexed("staging", 2, Duration.ofSeconds(15), Map.of());

  private static final String LIST_JOBS =
      """
      SELECT id, domain, zone_id, generation, start_version, start_token, is_staged,
        (SELECT rrset_count FROM detached_generations WHERE generation = job.generation) AS rrset_count,
        loading.sealed_key
      FROM import_jobs AS job LEFT JOIN LATERAL (
        SELECT sealed_key FROM detached_generations WHERE generation = job.generation
          AND job.state = 'loading' AND runner_active_at > now() - interval '10 seconds'
        OFFSET 0) AS loading ON true
      WHERE ended_at IS NULL AND (needs_image OR loading.sealed_key IS NOT NULL)
        AND zone_id & 255 = ANY ((SELECT get_owned_partitions())::int[])
      """;

  private static final String UPDATE_JOB =
      """
      UPDATE import_jobs SET progress = ?, is_staged = is_staged OR ?, builder_active_at = now()
      WHERE id = ? AND ended_at IS NULL RETURNING id
      """;

  /**
   * An open job whose generation has all names below {@code sealedKey}. From now on, their rows
   * change only at a name that a change of the zone after {@code startVersion} lists.
   *
   * @param generation for a rollback, one that was live before and may be staged by a later job
   * @param rrsetCount the generation's size without edits, which may be 0; for progress reports
   * @param sealedKey {@link NameKey#UPPER_BOUND} once the job is loaded
   */
  public record StagingJob(
      long id,
      DnsName domain,
      long zoneId,
      long generation,
      long rrsetCount,
      DomainVersion startVersion,
      Bytes sealedKey,
      boolean isStaged) {
    public boolean isLoaded() {
      return sealedKey.equals(NameKey.UPPER_BOUND);
    }
  }

  private final ZoneDatabase database;

  public StagingStore(ZoneDatabase database) {
    this.database = database;
  }

  /** Returns the account of a zone, which never changes, so the read needs no confirmation. */
  public Optional<String> findAccount(long zoneId) throws SQLException {
    try (PrimaryConnection connection =
        database.getShard(zoneId).getUnconfirmedConnection(PROFILE)) {
      return Pipeline.queryRows(
              connection, "SELECT account FROM zones WHERE id = ?", row -> row.getString(1), zoneId)
          .stream()
          .findAny();
    }
  }

  /**
   * Lists the jobs of the partitions that {@code shard} has. An empty result is not confirmed by a
   * standby, so that an idle poll writes no WAL.
   */
  public List<StagingJob> listJobs(Shard shard) throws SQLException {
    try (PrimaryConnection connection = shard.getUnconfirmedConnection(PROFILE)) {
      List<StagingJob> jobs =
          Pipeline.queryRows(
              connection,
              LIST_JOBS,
              row ->
                  new StagingJob(
                      row.getLong("id"),
                      DnsName.parse(row.getString("domain")),
                      row.getLong("zone_id"),
                      row.getLong("generation"),
                      row.getLong("rrset_count"),
                      new DomainVersion(row.getLong("start_version"), row.getLong("start_token")),
                      Bytes.wrap(
                          requireNonNullElse(
                              row.getBytes("sealed_key"), NameKey.UPPER_BOUND.array())),
                      row.getBoolean("is_staged")));
      if (!jobs.isEmpty()) {
        connection.confirmReads();
      }
      return jobs;
    }
  }

  /**
   * Stores {@code fraction}, from 0 to 1, as a heartbeat. Without heartbeats the job commits before
   * it is staged. Returns false if the job has ended.
   */
  public boolean recordProgress(StagingJob job, double fraction) throws SQLException {
    return updateJob(job, Math.clamp(fraction, 0, 1), false);
  }

  /** Lets the job commit. Returns false if it has ended. */
  public boolean markStaged(StagingJob job) throws SQLException {
    return updateJob(job, 1, true);
  }

  /** Fails the job with status 503 and {@code reason}, unless it has ended. */
  public void failJob(StagingJob job, String reason) throws SQLException {
    var _ =
        runUpdate(
            job,
            "SELECT 0 FROM abort_import_jobs(ARRAY[?::bigint], 'failed', 503, ?)",
            job.id(),
            reason);
  }

  private boolean updateJob(StagingJob job, double fraction, boolean isStaged) throws SQLException {
    return runUpdate(job, UPDATE_JOB, fraction, isStaged, job.id());
  }

  /** Returns whether {@code sql} returned a row. */
  private boolean runUpdate(StagingJob job, String sql, Object... parameters) throws SQLException {
    return database.runWithRerouting(
        () -> {
          Shard shard = database.getShard(job.zoneId());
          List<Long> ids = new ArrayList<>();
          try (Connection connection = shard.getUnconfirmedConnection(PROFILE)) {
            new Pipeline()
                .addFence(shard, IntStream.of(Partitions.getPartition(job.zoneId())))
                .addQuery(sql, row -> ids.add(row.getLong(1)), parameters)
                .execute(connection);
          }
          return !ids.isEmpty();
        });
  }
}
