package io.sablewire.zonedb.job;

import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.Labels;
import io.sablewire.zonedb.write.RequestId;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code import_jobs}, without its plan.
 *
 * @param generation 0 until there is one, and for an import that changes no record
 * @param runnerId 0 until a process has claimed the job
 * @param builderSilence the time since a builder's last heartbeat, or since the job was loaded
 * @param zoneVersion the version of the zone's last change
 * @param version the version of the commit; 0 in the other states
 */
public record ImportJob(
    long id,
    long zoneId,
    DnsName domain,
    State state,
    RequestId requestId,
    DomainVersion startVersion,
    long generation,
    long runnerId,
    boolean needsImage,
    boolean isStaged,
    double progress,
    Duration builderSilence,
    long zoneVersion,
    long version,
    Instant createdAt,
    @Nullable String outcome) {
  static final String COLUMNS =
      """
      id, zone_id, domain, state, request_id, request_fingerprint, start_version, start_token,
      generation, runner_id, needs_image, is_staged, progress, version, created_at, outcome,
      (date_part('epoch', now() - builder_active_at) * 1000)::bigint AS builder_silence_ms,
      (SELECT version FROM zones WHERE zones.id = zone_id) AS zone_version
      """;

  /**
   * A job goes from {@code LOADING} to any other state, and from {@code LOADED} to one of the last
   * three, which are final.
   */
  public enum State {
    /** The job needs the file that a request uploads, and fails with its last request. */
    LOADING,
    /** The generation and the plan are stored, so any API node can commit the job. */
    LOADED,
    COMMITTED,
    CANCELLED,
    FAILED
  }

  public boolean isOpen() {
    return state == State.LOADING || state == State.LOADED;
  }

  static ImportJob readRow(ResultSet row) throws SQLException {
    return new ImportJob(
        row.getLong("id"),
        row.getLong("zone_id"),
        DnsName.parse(row.getString("domain")),
        Labels.findConstant(State.class, row.getString("state")).orElseThrow(),
        new RequestId(row.getObject("request_id", UUID.class), row.getInt("request_fingerprint")),
        new DomainVersion(row.getLong("start_version"), row.getLong("start_token")),
        row.getLong("generation"),
        row.getLong("runner_id"),
        row.getBoolean("needs_image"),
        row.getBoolean("is_staged"),
        row.getDouble("progress"),
        Duration.ofMillis(row.getLong("builder_silence_ms")),
        row.getLong("zone_version"),
        row.getLong("version"),
        row.getTimestamp("created_at").toInstant(),
        row.getString("outcome"));
  }
}
