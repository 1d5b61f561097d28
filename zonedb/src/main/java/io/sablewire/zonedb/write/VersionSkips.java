package io.sablewire.zonedb.write;

import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Shard;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;

/** The version numbers that the domains of one transaction must skip, because commits were lost. */
final class VersionSkips {
  /** Reads no domain unless the shard has ever lost a commit. */
  private static final String READ_SKIPS =
      """
      SELECT name, get_total_skip(partition) AS total_skip, applied_skip, upper(undone_versions)
      FROM domains
      WHERE name = ANY (ARRAY(SELECT domain FROM zones WHERE id = ANY (?::bigint[])) || ?::text[])
        AND EXISTS (SELECT FROM version_skips)
      """;

  /** {@code endVersion} follows the last number that the domain has skipped; 0 if there is none. */
  private record Skip(long totalCount, long pendingCount, long endVersion) {
    static final Skip NONE = new Skip(0, 0, 0);
  }

  private final Map<DnsName, Skip> skips = new HashMap<>();
  private final Map<DnsName, Change> skippingChanges = new HashMap<>();
  private boolean needsLookup;

  /** Must follow the statements that lock the domains, and precede {@link #completeLookup}. */
  void startLookup(Pipeline pipeline, Shard shard, LockRequest request) {
    if (shard.getWitness().expectsSkips()) {
      addLookup(pipeline, shard, request);
    } else {
      shard.getWitness().addDetection(pipeline, () -> needsLookup = true);
    }
  }

  /** Takes a round trip only if the shard may have lost commits. */
  void completeLookup(Connection connection, Shard shard, LockRequest request) throws SQLException {
    if (needsLookup) {
      Pipeline pipeline = new Pipeline();
      addLookup(pipeline, shard, request);
      pipeline.execute(connection);
    }
  }

  private void addLookup(Pipeline pipeline, Shard shard, LockRequest request) {
    shard
        .getWitness()
        .addChecks(pipeline)
        .addQuery(
            READ_SKIPS,
            row ->
                skips.put(
                    DnsName.parse(row.getString(1)),
                    new Skip(
                        row.getLong(2),
                        Math.max(0, row.getLong(2) - row.getLong(3)),
                        row.getLong(4))),
            Pipeline.toLongs(request.zoneIds(), id -> id),
            Pipeline.toTexts(request.domains(), domain -> domain));
  }

  long getPendingCount(DnsName domain) {
    return skippingChanges.containsKey(domain)
        ? 0
        : skips.getOrDefault(domain, Skip.NONE).pendingCount();
  }

  long getEndVersion(DnsName domain) {
    Change change = skippingChanges.get(domain);
    return change != null
        ? change.version().number()
        : skips.getOrDefault(domain, Skip.NONE).endVersion();
  }

  void recordChange(Change change) {
    if (getPendingCount(change.domain()) > 0) {
      skippingChanges.put(change.domain(), change);
    }
  }

  /** Must follow {@link WriteStatements}, which find their rows by {@code ctid}. */
  void addUpdates(Pipeline pipeline) {
    skippingChanges.forEach(
        (domain, change) ->
            pipeline.addCommand(
                "SELECT apply_version_skip(?, ?, ?)",
                domain.toString(),
                change.zoneId(),
                skips.getOrDefault(domain, Skip.NONE).pendingCount()));
  }

  void reportCommit(Shard shard, Change lastChange) {
    shard
        .getWitness()
        .recordCommit(lastChange, skips.getOrDefault(lastChange.domain(), Skip.NONE).totalCount());
  }
}
