package io.sablewire.zonedb.job;

import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The bytes that open import jobs have reserved. Thread-safe; methods block. */
public final class StagedBytesStore {
  private static final Logger LOG = LoggerFactory.getLogger(StagedBytesStore.class);

  private static final String RESERVE_BYTES =
      """
      UPDATE import_jobs SET staged_bytes = ? WHERE id = ?
      RETURNING (SELECT account FROM zones WHERE id = zone_id)
      """;

  private static final String SUM_OTHER_JOBS =
      """
      SELECT coalesce(sum(staged_bytes), 0), coalesce(sum(staged_bytes)
        FILTER (WHERE (SELECT account FROM zones WHERE id = zone_id) = ?), 0)
      FROM import_jobs WHERE ended_at IS NULL AND id <> ? AND staged_bytes > 0
        AND zone_id & 255 = ANY ((SELECT get_owned_partitions())::int[])
      """;

  /** The bytes of all other jobs, and of those among them that have the same account. */
  public record OtherJobs(long totalBytes, long accountBytes) {}

  private final ZoneDatabase database;
  private final ImportJobStore jobs;

  public StagedBytesStore(ZoneDatabase database) {
    this.database = database;
    jobs = new ImportJobStore(database);
  }

  /**
   * Reserves first and then reads, so that one of any two jobs sees the other. It leaves out a
   * shard that does not answer, because an import depends only on its own.
   */
  public OtherJobs reserveBytes(ImportJob job, long byteCount) throws SQLException {
    List<String> accounts = new ArrayList<>();
    jobs.runTransaction(
        job.zoneId(),
        ImportJobStore.PROFILE,
        (pipeline, connection) -> {
          pipeline
              .addQuery(RESERVE_BYTES, row -> accounts.add(row.getString(1)), byteCount, job.id())
              .execute(connection);
          return true;
        });
    long[] sums = new long[2];
    for (Shard shard : database.getShards()) {
      try (Connection connection = shard.getUnconfirmedConnection(ImportJobStore.PROFILE)) {
        new Pipeline()
            .addQuery(
                SUM_OTHER_JOBS,
                row -> {
                  sums[0] += row.getLong(1);
                  sums[1] += row.getLong(2);
                },
                accounts.isEmpty() ? "" : accounts.getFirst(),
                job.id())
            .execute(connection);
      } catch (SQLException e) {
        LOG.warn("Cannot read the staged bytes of shard={}: {}", shard.getIndex(), e.toString());
      }
    }
    return new OtherJobs(sums[0], sums[1]);
  }
}
