package io.sablewire.zonedb.write;

import static io.sablewire.zonedb.Pipeline.toTexts;

import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Partitions;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Gives each signed update one outcome. A write inserts the row in its transaction, a refusal
 * inserts it before the reply, and the primary key lets only the first of them succeed.
 */
public final class SignedUpdates {
  private static final SessionProfile PROFILE =
      SessionProfile.createIndexed(
          "refusals", 4, Duration.ofSeconds(15), Map.of("lock_timeout", "2s"));

  /** After a conflict the row count is wrong, so the write is retried and finds the refusal. */
  static final String INSERT_SAVED =
      """
      INSERT INTO signed_updates (request_id, deadline_epoch_ms, partition)
      SELECT unnest(?::text[])::uuid, unnest(?::bigint[]), unnest(?::int[]) ON CONFLICT DO NOTHING
      """;

  /** Unlike DO NOTHING, the update also returns a row that is newer than the snapshot. */
  private static final String INSERT_REFUSAL =
      """
      INSERT INTO signed_updates AS stored (request_id, deadline_epoch_ms, partition, rcode, reason)
      VALUES (?, ?, ?, ?, ?) ON CONFLICT (request_id) DO UPDATE SET rcode = stored.rcode
      RETURNING rcode, reason
      """;

  /**
   * Identifies a signed update of {@code domain}.
   *
   * @param deadlineEpochMillis the time on the database's clock after which no copy may commit
   */
  public record Signature(UUID requestId, DnsName domain, long deadlineEpochMillis) {
    int getPartition() {
      return Partitions.getPartition(domain);
    }
  }

  /** A response code, which is 0 for a saved update, and the reason of a refusal. */
  public record Outcome(int rcode, String reason) {
    public boolean isSaved() {
      return rcode == 0;
    }
  }

  private final ZoneDatabase database;

  public SignedUpdates(ZoneDatabase database) {
    this.database = database;
  }

  /** Stores {@code refusal} unless the update has an outcome, and returns its outcome. Blocks. */
  public Outcome recordRefusal(Signature signature, Outcome refusal) throws SQLException {
    return database.runWithRerouting(
        () -> {
          Shard shard = database.getShard(signature.domain());
          List<Outcome> outcomes = new ArrayList<>();
          try (Connection connection = shard.getPrimaryConnection(PROFILE)) {
            new Pipeline()
                .addFence(shard, IntStream.of(signature.getPartition()))
                .addQuery(
                    INSERT_REFUSAL,
                    row -> outcomes.add(readOutcome(row)),
                    signature.requestId(),
                    signature.deadlineEpochMillis(),
                    signature.getPartition(),
                    refusal.rcode(),
                    refusal.reason())
                .execute(connection);
          }
          return outcomes.getFirst();
        });
  }

  static void addLookup(Pipeline pipeline, Set<UUID> requestIds, WorkingSet rows) {
    if (!requestIds.isEmpty()) {
      pipeline.addQuery(
          "SELECT request_id, rcode, reason FROM signed_updates WHERE request_id = ANY (?::text[]::uuid[])",
          row -> rows.updateOutcomes.put(row.getObject("request_id", UUID.class), readOutcome(row)),
          toTexts(requestIds, id -> id));
    }
  }

  private static Outcome readOutcome(ResultSet row) throws SQLException {
    return new Outcome(row.getInt("rcode"), row.getString("reason"));
  }
}
