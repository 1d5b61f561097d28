package io.sablewire.api.history;

import static com.google.common.base.Preconditions.checkArgument;

import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.history.Actor;
import io.sablewire.zonedb.history.ChangeDetails;
import io.sablewire.zonedb.history.ChangeDetails.DisplacedZone;
import io.sablewire.zonedb.history.ChangeDetails.StatusChange;
import io.sablewire.zonedb.history.HistoryKind;
import io.sablewire.zonedb.history.HistoryPage;
import io.sablewire.zonedb.history.ImportDifferences;
import io.sablewire.zonedb.history.RRsetChange;
import io.sablewire.zonedb.history.ZoneChange;
import io.sablewire.zonedb.history.ZoneHistory;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Lists the changes of one zone that pass a filter. A null name or type matches everything. */
record HistoryLister(
    ZoneHistory history, Zone zone, @Nullable NameKey name, @Nullable Integer type) {
  /** Bounds the work of a request whose filter matches little: each read is about 1 MiB at most. */
  private static final int MAX_READ_COUNT = 32;

  /** A page ends with the change that reaches this size. */
  private static final long MAX_PAGE_BYTES = 2 << 20;

  /** {@code nextCursor} is null at the end. A page before it may be empty. */
  record PageBody(List<ChangeBody> changes, @Nullable String nextCursor) {}

  /** The position after {@code version}, and after {@code rrsetCount} RRsets of the next change. */
  record Cursor(long version, int rrsetCount) {
    private static final Pattern FORMAT = Pattern.compile("(\\d{1,18})(?:-(\\d{1,9}))?");

    static Cursor parse(String text) {
      Matcher matcher = FORMAT.matcher(text);
      checkArgument(matcher.matches(), "expected the next_cursor of a previous page");
      return new Cursor(
          Long.parseLong(matcher.group(1)),
          matcher.group(2) == null ? 0 : Integer.parseInt(matcher.group(2)));
    }

    String format() {
      return rrsetCount == 0 ? Long.toString(version) : version + "-" + rrsetCount;
    }
  }

  /** {@code lastVersion} is the version of the zone's last change. */
  PageBody listChanges(Cursor start, long lastVersion, int limit) throws SQLException {
    List<ChangeBody> bodies = new ArrayList<>();
    long byteCount = 0;
    long cursor = start.version();
    for (int readCount = 0; readCount < MAX_READ_COUNT && cursor < lastVersion; readCount++) {
      long maxCount = readCount == 0 && !hasFilter() ? limit + 1 : Long.MAX_VALUE;
      HistoryPage page = history.readPage(zone.id(), cursor, maxCount);
      for (ZoneChange stored : page.getChanges()) {
        ZoneChange change = findOwnChange(stored);
        if (change == null) {
          continue;
        }
        List<RRsetChange> rrsets = filterRRsets(change.details().rrsets());
        if (hasFilter() && rrsets != null && rrsets.isEmpty()) {
          continue;
        }
        if (bodies.size() == limit || byteCount >= MAX_PAGE_BYTES) {
          return new PageBody(bodies, Long.toString(bodies.getLast().version()));
        }
        if (rrsets != null) {
          int fromIndex =
              change.version() == start.version() + 1
                  ? Math.min(start.rrsetCount(), rrsets.size())
                  : 0;
          int toIndex = findPartEnd(rrsets, fromIndex);
          boolean hasMore = toIndex < rrsets.size();
          rrsets = rrsets.subList(fromIndex, toIndex);
          if (hasMore) {
            bodies.add(ChangeBody.from(zone.domain(), change, rrsets, true));
            return new PageBody(bodies, new Cursor(change.version() - 1, toIndex).format());
          }
          byteCount += rrsets.stream().mapToLong(RRsetChange::estimateBytes).sum();
        }
        bodies.add(ChangeBody.from(zone.domain(), change, rrsets, false));
        byteCount += bodies.getLast().settings().toString().length();
      }
      cursor = page.isLast() ? lastVersion : page.getEndVersion();
    }
    return new PageBody(bodies, cursor < lastVersion ? Long.toString(cursor) : null);
  }

  /** Bounds the RRsets of one change on a page: an edit has up to 48 MiB, and text is larger. */
  private static int findPartEnd(List<RRsetChange> rrsets, int fromIndex) {
    long byteCount = 0;
    for (int index = fromIndex; index < rrsets.size(); index++) {
      byteCount += rrsets.get(index).estimateBytes();
      if (byteCount > ImportDifferences.MAX_LISTED_BYTES) {
        return index;
      }
    }
    return rrsets.size();
  }

  private boolean hasFilter() {
    return name != null || type != null;
  }

  /** The write that has displaced this zone may be another account's, so it has no actor here. */
  private @Nullable ZoneChange findOwnChange(ZoneChange change) {
    if (change.zoneId() == zone.id()) {
      return change;
    }
    DisplacedZone displaced = change.details().displacedZone();
    if (displaced == null || displaced.zoneId() != zone.id()) {
      return null;
    }
    StatusChange status = new StatusChange(displaced.status(), ZoneStatus.MOVED);
    return new ZoneChange(
        change.version(),
        zone.id(),
        change.time(),
        new ChangeDetails(
            HistoryKind.UPDATE_STATUS,
            Actor.SYSTEM,
            0,
            0,
            List.of(),
            null,
            Map.of(),
            status,
            0,
            null));
  }

  private @Nullable List<RRsetChange> filterRRsets(@Nullable List<RRsetChange> rrsets) {
    return rrsets == null
        ? null
        : rrsets.stream()
            .filter(rrset -> name == null || rrset.name().equals(name))
            .filter(rrset -> type == null || rrset.type() == type)
            .toList();
  }
}
