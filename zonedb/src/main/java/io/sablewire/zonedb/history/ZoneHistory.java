package io.sablewire.zonedb.history;

import io.sablewire.core.model.Partitions;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Reads the history of zones, deleted ones included, from their shard's primary. It checks no
 * account. Methods block. See journal/zone-history.md.
 */
public final class ZoneHistory {
  private static final SessionProfile PROFILE =
      SessionProfile.createIndexed("history", 4, Duration.ofSeconds(30), Map.of());
  private static final int MAX_PAGE_CHANGE_COUNT = 4096;
  private static final long MAX_PAGE_BYTES = 1 << 20;

  /** The outcome of {@link #readChanges}. */
  public sealed interface Result {}

  /** All changes of the zone in the requested range, oldest first. Each lists its RRsets. */
  public record Listed(List<ZoneChange> changes) implements Result {}

  /** A change in the range has expired, or its first version is undone or does not exist. */
  public record NotRetained() implements Result {}

  /**
   * {@code change} is a large import or was written by an older program. Or it is a restore or the
   * acceptance of a fork, before which a client may have seen other records at the same versions.
   */
  public record NotListed(ZoneChange change) implements Result {}

  /** The changes hold more than {@code maxBytes}. */
  public record TooLarge() implements Result {}

  private final ZoneDatabase database;

  public ZoneHistory(ZoneDatabase database) {
    this.database = database;
  }

  /**
   * Reads the zone's changes after {@code afterVersion}, up to and including {@code lastVersion}.
   * Both are versions of its domain.
   *
   * @param maxBytes the most memory that the result may hold
   */
  public Result readChanges(long zoneId, long afterVersion, long lastVersion, long maxBytes)
      throws SQLException {
    List<ZoneChange> changes = new ArrayList<>();
    long byteCount = 0;
    for (long version = afterVersion; version < lastVersion; ) {
      HistoryPage page = readPage(zoneId, version, lastVersion - version);
      if (page.hasGap() || page.isUndone(afterVersion) || page.getDomainVersion() < lastVersion) {
        return new NotRetained();
      }
      for (ZoneChange change : page.getChanges()) {
        if (change.version() > lastVersion) {
          break;
        }
        HistoryKind kind = change.details().kind();
        if (kind == HistoryKind.RESTORE || kind == HistoryKind.ACCEPT_HISTORY) {
          return new NotListed(change);
        }
        if (change.zoneId() == zoneId) {
          List<RRsetChange> rrsets = change.details().rrsets();
          if (rrsets == null) {
            return new NotListed(change);
          }
          byteCount += ZoneChange.OVERHEAD_BYTES;
          byteCount += rrsets.stream().mapToLong(RRsetChange::estimateBytes).sum();
          if (byteCount > maxBytes) {
            return new TooLarge();
          }
          changes.add(change);
        }
      }
      version = page.getEndVersion();
    }
    return afterVersion > lastVersion ? new NotRetained() : new Listed(changes);
  }

  /** Reads about {@code maxCount} changes of the zone's domain, or fewer if they are large. */
  public HistoryPage readPage(long zoneId, long afterVersion, long maxCount) throws SQLException {
    return database.runWithRerouting(
        () -> {
          Shard shard = database.getShard(zoneId);
          Pipeline pipeline =
              new Pipeline().addFence(shard, IntStream.of(Partitions.getPartition(zoneId)));
          HistoryPage page =
              HistoryPage.addQuery(
                  pipeline,
                  zoneId,
                  afterVersion,
                  Math.clamp(maxCount, 1, MAX_PAGE_CHANGE_COUNT),
                  MAX_PAGE_BYTES);
          try (Connection connection = shard.getPrimaryConnection(PROFILE)) {
            pipeline.execute(connection);
          }
          return page;
        });
  }
}
