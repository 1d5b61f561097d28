package io.sablewire.zonedb.transfer;

import com.google.common.base.Throwables;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.build.ZoneSnapshot.DomainRow;
import io.sablewire.core.build.ZoneSnapshot.Page;
import io.sablewire.core.build.ZoneSnapshot.RangeQuery;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Zone;
import io.sablewire.runtime.Backoff;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.history.ZoneHistory;
import io.sablewire.zonedb.snapshot.PostgresSnapshot;
import io.sablewire.zonedb.snapshot.SnapshotException;
import io.sablewire.zonedb.snapshot.SnapshotSource;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One version of a zone, read at its consumer's pace in bounded memory. Each page comes from a
 * snapshot of its own, because an old snapshot stops pruning and slows every write; an {@link
 * UndoOverlay} then undoes the later changes. It holds no connection while the consumer runs. Not
 * thread-safe. See journal/outgoing-transfers.md.
 */
public final class ZoneStream implements AutoCloseable {
  private static final int PAGE_RRSET_COUNT = 32_768;
  private static final int PAGE_RDATA_BYTES = 1 << 20;
  private static final long MAX_OVERLAY_BYTES = 8 << 20;

  /** Longer than a database failover. */
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(20);

  private static final SnapshotSource SNAPSHOTS =
      new SnapshotSource("export", 8, Duration.ofSeconds(30));

  private final ZoneDatabase database;
  private final Zone zone;
  private final long version;
  private final Page firstPage;

  // Null if the first page is the whole zone.
  private final @Nullable GenerationLease lease;

  private ZoneStream(ZoneDatabase database, FirstSnapshot first) throws SQLException {
    this.database = database;
    zone = first.zone();
    version = first.version();
    firstPage = first.page();
    lease =
        firstPage.next().equals(NameKey.UPPER_BOUND) ? null : new GenerationLease(database, zone);
  }

  private record FirstSnapshot(Zone zone, long version, Page page) {}

  /** Opens a version that has every write saved before the call; empty if the zone is deleted. */
  public static Optional<ZoneStream> openZone(ZoneDatabase database, DnsName domain, long zoneId)
      throws SQLException {
    Optional<FirstSnapshot> first = readFirstSnapshot(database, domain, zoneId);
    return first.isEmpty() ? Optional.empty() : Optional.of(new ZoneStream(database, first.get()));
  }

  private static Optional<FirstSnapshot> readFirstSnapshot(
      ZoneDatabase database, DnsName domain, long zoneId) {
    return database.runWithRerouting(
        () -> {
          try (PostgresSnapshot snapshot = SNAPSHOTS.openOnPrimary(database.getShard(domain))) {
            DomainRow row = snapshot.readDomain(domain);
            return row.findZone(zoneId)
                .map(
                    zone ->
                        new FirstSnapshot(
                            zone,
                            row.version().number(),
                            readPage(
                                snapshot, zone.generation(), Bytes.EMPTY, NameKey.UPPER_BOUND)));
          }
        });
  }

  public Zone getZone() {
    return zone;
  }

  public long getVersion() {
    return version;
  }

  /** Returns the names that are already in memory, which are all names of a small zone. */
  public List<NameRecords> getFirstNames() {
    return firstPage.names();
  }

  /**
   * Passes every name that has records to {@code consumer}, in key order, while another thread
   * reads the next page. Each call passes the same names.
   *
   * @throws VersionLostException if the database can no longer reproduce the version
   */
  public void forEachName(Consumer<NameRecords> consumer) {
    forEachName(consumer, MAX_OVERLAY_BYTES);
  }

  public void forEachName(Consumer<NameRecords> consumer, long maxOverlayBytes) {
    Scan scan = new Scan(maxOverlayBytes);
    Page page = firstPage;
    while (!page.next().equals(NameKey.UPPER_BOUND)) {
      Bytes cursor = page.next();
      FutureTask<Page> nextPage = new FutureTask<>(() -> scan.readPageWithRetries(cursor));
      Thread.ofVirtual().name("zone-stream").start(nextPage);
      page.names().forEach(consumer);
      page = awaitPage(nextPage);
    }
    page.names().forEach(consumer);
  }

  @Override
  public void close() {
    if (lease != null) {
      lease.close();
    }
  }

  private static Page awaitPage(FutureTask<Page> page) {
    try {
      return page.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("The read of the zone was interrupted", e);
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    }
  }

  private static Page readPage(ZoneSnapshot snapshot, long generation, Bytes from, Bytes to) {
    RangeQuery query = new RangeQuery(generation, new KeyRange(from, to), PAGE_RRSET_COUNT);
    return snapshot.readRanges(List.of(query), PAGE_RDATA_BYTES).getFirst();
  }

  /** The state of one pass over the names. One thread at a time uses it. */
  private final class Scan {
    private final UndoOverlay overlay;
    // A generation whose differences from the version are all in the overlay.
    private long generation = zone.generation();
    private long lastSeenVersion = version;

    Scan(long maxOverlayBytes) {
      overlay = new UndoOverlay(new ZoneHistory(database), zone, version, maxOverlayBytes);
    }

    Page readPageWithRetries(Bytes cursor) throws SQLException {
      return new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1))
          .runWithRetries(
              RETRY_TIMEOUT,
              error -> error instanceof SnapshotException || error instanceof SQLException,
              () -> readUndonePage(cursor, Objects.requireNonNull(lease)));
    }

    private Page readUndonePage(Bytes cursor, GenerationLease heldLease) throws SQLException {
      heldLease.renewIfDue();
      while (true) {
        Bytes end = overlay.moveTo(cursor);
        Zone liveZone;
        Page page;
        Shard shard = database.getShard(zone.domain());
        try (ZoneSnapshot snapshot =
            SNAPSHOTS.openAtSavedVersion(shard, zone.domain(), lastSeenVersion)) {
          DomainRow row = snapshot.readDomain(zone.domain());
          lastSeenVersion = row.version().number();
          liveZone = row.findZone(zone.id()).orElse(null);
          page = readPage(snapshot, generation, cursor, end);
        }
        overlay.readChanges(lastSeenVersion);
        boolean isLive = liveZone != null && liveZone.generation() == generation;
        if (isLive ? !overlay.hasUnlistedChange() : heldLease.isIntact(generation)) {
          return overlay.undoPage(page);
        }
        if (liveZone == null || overlay.hasUnlistedChange()) {
          throw new VersionLostException(zone, "its records were replaced, and are not retained");
        }
        generation = liveZone.generation();
      }
    }
  }
}
