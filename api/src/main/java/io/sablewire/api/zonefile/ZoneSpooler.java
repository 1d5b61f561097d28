package io.sablewire.api.zonefile;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.sablewire.api.http.ApiException;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.build.ZoneSnapshot.ChangeQuery;
import io.sablewire.core.build.ZoneSnapshot.DomainRow;
import io.sablewire.core.build.ZoneSnapshot.NameQuery;
import io.sablewire.core.build.ZoneSnapshot.Page;
import io.sablewire.core.build.ZoneSnapshot.RangeQuery;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.snapshot.SnapshotException;
import io.sablewire.zonedb.snapshot.SnapshotSource;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies one version of a zone to the spill space through a series of short snapshots, because an
 * old snapshot stops pruning and slows every write. Each snapshot reads again the names that have
 * changed behind the cursor and then continues the scan, so the copy equals the last snapshot.
 * Thread-safe.
 */
public final class ZoneSpooler {
  private static final Duration SNAPSHOT_DURATION = Duration.ofMillis(250);
  private static final Duration MAX_PATCH_DURATION = Duration.ofSeconds(30);
  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final int PAGE_RRSET_COUNT = 8_192;
  private static final int PAGE_RDATA_BYTES = 256 << 10;
  private static final int MAX_PATCH_COUNT = 4_096;
  private static final int MAX_PATCH_NAME_COUNT = 32_768;

  /** Bounds a result to 16 MiB. */
  private static final int NAMES_PER_QUERY = 64;

  private static final SnapshotSource SNAPSHOTS =
      new SnapshotSource("export", 8, Duration.ofSeconds(30));

  private final ZoneDatabase database;
  private final SpillSpace space;

  public ZoneSpooler(ZoneDatabase database, SpillSpace space) {
    this.database = database;
    this.space = space;
  }

  /**
   * Copies a version that includes every write saved before the call; empty if the zone is deleted.
   * The caller closes the result.
   */
  public Optional<ZoneSpool> spoolZone(DnsName domain, long zoneId) throws IOException {
    long[] deadline = {System.nanoTime() + SNAPSHOT_DURATION.toNanos()};
    return spoolZone(
        domain,
        zoneId,
        () -> {
          boolean isExpired = System.nanoTime() - deadline[0] > 0;
          if (isExpired) {
            deadline[0] = System.nanoTime() + SNAPSHOT_DURATION.toNanos();
          }
          return isExpired;
        });
  }

  /** Calls {@code endsSnapshot} between the pages of the scan. */
  Optional<ZoneSpool> spoolZone(DnsName domain, long zoneId, BooleanSupplier endsSnapshot)
      throws IOException {
    for (int i = 0; i < MAX_ATTEMPT_COUNT; i++) {
      try (Attempt attempt = new Attempt(domain, zoneId, endsSnapshot)) {
        Outcome outcome = Outcome.CONTINUE;
        while (outcome == Outcome.CONTINUE) {
          outcome = database.runWithRerouting(attempt::readNextSnapshot);
        }
        if (outcome != Outcome.RESTART) {
          return outcome == Outcome.COMPLETE ? attempt.releaseSpool() : Optional.empty();
        }
      }
    }
    throw createOverloadError(domain);
  }

  private static ApiException createOverloadError(DnsName domain) {
    return new ApiException(
        503, "The zone %s changes faster than it can be copied; retry later".formatted(domain));
  }

  private enum Outcome {
    CONTINUE,
    COMPLETE,
    DELETED,
    /** The changes since the previous snapshot are not a list of edited names. */
    RESTART
  }

  /** Invariant: below {@code cursor}, {@code spool} equals the zone at {@code version}. */
  private final class Attempt implements AutoCloseable {
    private final DnsName domain;
    private final long zoneId;
    private final BooleanSupplier endsSnapshot;
    private @Nullable ZoneSpool spool;
    private DomainVersion version = DomainVersion.INITIAL;
    private Bytes cursor = Bytes.EMPTY;

    /** Whether {@code spool} has some names of a version after {@code version}. */
    private boolean isPartlyPatched;

    Attempt(DnsName domain, long zoneId, BooleanSupplier endsSnapshot) {
      this.domain = domain;
      this.zoneId = zoneId;
      this.endsSnapshot = endsSnapshot;
    }

    /** Reads the primary first, and later a standby unless that is behind the previous snapshot. */
    Outcome readNextSnapshot() throws IOException {
      Shard shard = database.getShard(domain);
      if (spool != null) {
        try (ZoneSnapshot snapshot =
            SNAPSHOTS.openAtSavedVersion(shard, domain, version.number())) {
          return readSnapshot(snapshot, snapshot.readDomain(domain));
        } catch (SnapshotException _) {
          // The standby has failed, or has cancelled the query.
        }
      }
      try (ZoneSnapshot snapshot = SNAPSHOTS.openOnPrimary(shard)) {
        return readSnapshot(snapshot, snapshot.readDomain(domain));
      }
    }

    private Outcome readSnapshot(ZoneSnapshot snapshot, DomainRow row) throws IOException {
      Zone zone = row.findZone(zoneId).orElse(null);
      if (zone == null) {
        return Outcome.DELETED;
      }
      if (spool == null) {
        spool = new ZoneSpool(space, zone, row.version().number());
      } else if (isPartlyPatched
          || zone.generation() != spool.getZone().generation()
          || !applyChanges(snapshot, row.version(), spool)) {
        return Outcome.RESTART;
      }
      version = row.version();
      isPartlyPatched = false;
      spool.setVersion(zone, version.number());
      do {
        KeyRange range = new KeyRange(cursor, NameKey.UPPER_BOUND);
        RangeQuery query = new RangeQuery(zone.generation(), range, PAGE_RRSET_COUNT);
        Page page = snapshot.readRanges(List.of(query), PAGE_RDATA_BYTES).getFirst();
        spool.appendToScan(page.names());
        cursor = page.next();
        if (cursor.equals(NameKey.UPPER_BOUND)) {
          return Outcome.COMPLETE;
        }
      } while (!endsSnapshot.getAsBoolean());
      return Outcome.CONTINUE;
    }

    /** Returns false if the retained changes do not lead from {@code version} to {@code target}. */
    private boolean applyChanges(ZoneSnapshot snapshot, DomainVersion target, ZoneSpool output)
        throws IOException {
      long deadline = System.nanoTime() + MAX_PATCH_DURATION.toNanos();
      NavigableSet<NameKey> names = new TreeSet<>();
      for (DomainVersion reached = version; !reached.equals(target); ) {
        List<Change> changes = snapshot.readChanges(new ChangeQuery(domain, reached.number()));
        if (changes.isEmpty()) {
          return false;
        }
        for (Change change : changes) {
          if (change.previousToken() != reached.historyToken()
              || change.kind() == Change.Kind.UNKNOWN) {
            return false;
          }
          reached = change.version();
          if (change.zoneId() == zoneId) {
            change.names().stream()
                .filter(name -> name.bytes().compareTo(cursor) < 0)
                .forEach(names::add);
          }
        }
        if (names.size() >= MAX_PATCH_NAME_COUNT || (reached.equals(target) && !names.isEmpty())) {
          if (output.startPatch() > MAX_PATCH_COUNT || System.nanoTime() - deadline > 0) {
            throw createOverloadError(domain);
          }
          isPartlyPatched = true;
          copyNames(snapshot, names, output);
          names.clear();
        }
      }
      return true;
    }

    private void copyNames(ZoneSnapshot snapshot, NavigableSet<NameKey> names, ZoneSpool output)
        throws IOException {
      for (List<NameKey> slice : Iterables.partition(names, NAMES_PER_QUERY)) {
        NameQuery query = new NameQuery(output.getZone().generation(), slice);
        Map<NameKey, NameRecords> found =
            Maps.uniqueIndex(
                snapshot.readNames(List.of(query), Long.MAX_VALUE).getFirst(), NameRecords::name);
        output.appendToPatch(
            slice.stream()
                .map(name -> found.getOrDefault(name, new NameRecords(name, List.of())))
                .toList());
      }
    }

    /** Passes the ownership of the spool to the caller. */
    Optional<ZoneSpool> releaseSpool() {
      Optional<ZoneSpool> result = Optional.ofNullable(spool);
      spool = null;
      return result;
    }

    @Override
    public void close() throws IOException {
      if (spool != null) {
        spool.close();
      }
    }
  }
}
