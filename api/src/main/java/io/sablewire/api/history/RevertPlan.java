package io.sablewire.api.history;

import com.google.common.collect.Collections2;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.write.RevertOperation.StaleException;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.history.HistoryKind;
import io.sablewire.zonedb.history.HistoryPage;
import io.sablewire.zonedb.history.NetChanges;
import io.sablewire.zonedb.history.RRsetChange;
import io.sablewire.zonedb.history.ZoneChange;
import io.sablewire.zonedb.history.ZoneHistory;
import io.sablewire.zonedb.query.RollbackStore;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The records of a zone at an earlier version, as a base and the changes that lead from that
 * version to it. The base is the live zone or, if a change on the way is not listed, that change's
 * rollback point. Not thread-safe; methods block.
 */
public final class RevertPlan {
  private final ZoneHistory history;
  private final RollbackStore points;
  private final Zone zone;
  private final long version;
  private final LongConsumer memoryCheck;
  private final NetChanges changes = new NetChanges();
  private RollbackStore.@Nullable Point point;
  private long baseVersion;

  /**
   * Where a scan has ended.
   *
   * @param change the change that has stopped it, or null
   * @param hasGap whether it has stopped at an expired change
   */
  private record ScanEnd(long version, @Nullable ZoneChange change, boolean hasGap) {
    boolean isComplete() {
      return change == null && !hasGap;
    }
  }

  private RevertPlan(ZoneDatabase database, Zone zone, long version, LongConsumer memoryCheck) {
    history = new ZoneHistory(database);
    points = new RollbackStore(database);
    this.zone = zone;
    this.version = version;
    this.memoryCheck = memoryCheck;
    baseVersion = version;
  }

  /**
   * Reads the history after {@code version}.
   *
   * @param memoryCheck gets the bytes that the plan holds, and may throw
   * @throws ApiException if the records of that version are not known
   */
  static RevertPlan readPlan(
      ZoneDatabase database, Zone zone, long version, LongConsumer memoryCheck)
      throws SQLException {
    RevertPlan plan = new RevertPlan(database, zone, version, memoryCheck);
    plan.checkVersion();
    plan.findBase();
    return plan;
  }

  private void checkVersion() throws SQLException {
    HistoryPage page = history.readPage(zone.id(), version, 1);
    if (version == 0 || version > page.getDomainVersion()) {
      throw createMissingVersionError();
    }
    if (page.isUndone(version)) {
      throw createConflict("a restore or the acceptance of a fork has undone it");
    }
  }

  private void findBase() throws SQLException {
    while (true) {
      NetChanges segment = new NetChanges();
      ScanEnd end = mergeChanges(baseVersion, Long.MAX_VALUE, segment);
      ZoneChange unlisted = end.change();
      if (end.hasGap()) {
        throw createConflict("the history after it has expired");
      }
      if (unlisted != null && unlisted.details().kind() == HistoryKind.CREATE_ZONE) {
        throw createMissingVersionError();
      }
      point = unlisted == null ? null : findPoint(unlisted.version()).orElse(null);
      if (unlisted == null || point != null) {
        changes.addChanges(segment.getAll());
        baseVersion = end.version();
        return;
      }
      skipChange(unlisted);
    }
  }

  /**
   * Continues at a later rollback or revert that has restored a version before {@code unlisted}.
   */
  private void skipChange(ZoneChange unlisted) throws SQLException {
    for (long cursor = unlisted.version(); ; ) {
      ZoneChange restoration =
          scanChanges(
                  cursor,
                  Long.MAX_VALUE,
                  change ->
                      change.details().restoredVersion() == 0
                          || change.details().restoredVersion() >= unlisted.version())
              .change();
      if (restoration == null) {
        throw createConflict(
            "the %s of version=%d is not listed in the history, and has no rollback point any more"
                .formatted(unlisted.details().kind(), unlisted.version()));
      }
      long restored = restoration.details().restoredVersion();
      NetChanges between = new NetChanges();
      if (mergeChanges(Math.min(baseVersion, restored), Math.max(baseVersion, restored), between)
          .isComplete()) {
        changes.addChanges(
            restored < baseVersion
                ? Collections2.transform(between.getAll(), RRsetChange::invert)
                : between.getAll());
        baseVersion = restoration.version();
        return;
      }
      cursor = restoration.version();
    }
  }

  /** Makes the live zone at {@code lastVersion}, or at its latest one, the base. */
  public void advanceBase(long lastVersion) throws SQLException {
    ScanEnd end = mergeChanges(baseVersion, lastVersion, changes);
    if (!end.isComplete()) {
      throw new StaleException();
    }
    baseVersion = end.version();
  }

  private ScanEnd mergeChanges(long afterVersion, long lastVersion, NetChanges output)
      throws SQLException {
    return scanChanges(
        afterVersion,
        lastVersion,
        change -> {
          List<RRsetChange> rrsets = change.details().rrsets();
          if (rrsets == null || change.details().kind() == HistoryKind.CREATE_ZONE) {
            return false;
          }
          output.addChanges(rrsets);
          memoryCheck.accept(
              output.estimateBytes() + (output.equals(changes) ? 0 : changes.estimateBytes()));
          return true;
        });
  }

  /** Passes the zone's changes to {@code visitor} while it returns true. */
  private ScanEnd scanChanges(long afterVersion, long lastVersion, Predicate<ZoneChange> visitor)
      throws SQLException {
    long cursor = afterVersion;
    while (cursor < lastVersion) {
      HistoryPage page = history.readPage(zone.id(), cursor, lastVersion - cursor);
      if (page.hasGap()) {
        return new ScanEnd(cursor, null, true);
      }
      for (ZoneChange change : page.getChanges()) {
        if (change.version() <= lastVersion
            && change.zoneId() == zone.id()
            && !visitor.test(change)) {
          return new ScanEnd(change.version() - 1, change, false);
        }
      }
      // A zone that keeps changing must not prolong the scan.
      lastVersion = Math.min(lastVersion, page.getDomainVersion());
      cursor = Math.min(lastVersion, page.getEndVersion());
    }
    return new ScanEnd(cursor, null, false);
  }

  private Optional<RollbackStore.Point> findPoint(long replacedVersion) throws SQLException {
    return points.listPoints(zone.domain(), null).stream()
        .filter(found -> found.zoneId() == zone.id() && found.version() == replacedVersion)
        .findAny();
  }

  /** Throws if the base is a point that has been used or released, after which its rows change. */
  public void checkPoint() throws SQLException {
    if (point != null && !findPoint(point.version()).equals(Optional.of(point))) {
      throw new StaleException();
    }
  }

  public Zone getZone() {
    return zone;
  }

  /** Returns the version whose records are restored. */
  public long getVersion() {
    return version;
  }

  long getBaseVersion() {
    return baseVersion;
  }

  /** Returns the generation of the base, or null for the live zone. */
  public @Nullable Long findPointGeneration() {
    return point == null ? null : point.generation();
  }

  /** Each {@code before} is the value at {@link #getVersion}, and each {@code after} the base's. */
  public NetChanges getChanges() {
    return changes;
  }

  private ApiException createMissingVersionError() {
    return new ApiException(
        404,
        "Zone id=%d did not exist at version=%d, or that version is yet to come"
            .formatted(zone.id(), version));
  }

  private ApiException createConflict(String reason) {
    return new ApiException(
        409,
        "Cannot revert %s to version=%d: %s; nothing was changed"
            .formatted(zone.domain(), version, reason));
  }
}
