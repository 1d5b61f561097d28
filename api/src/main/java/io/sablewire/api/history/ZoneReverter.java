package io.sablewire.api.history;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.routes.ZoneAccess;
import io.sablewire.api.write.RevertOperation;
import io.sablewire.api.write.RevertOperation.StaleException;
import io.sablewire.api.write.WriteException;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteRequest.Revert;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.api.zonefile.GenerationCopier;
import io.sablewire.api.zonefile.GenerationStager;
import io.sablewire.api.zonefile.MassDeletions;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.bulk.GenerationLoader;
import io.sablewire.zonedb.bulk.SegmentStore;
import io.sablewire.zonedb.history.ChangeCounts;
import io.sablewire.zonedb.history.ImportDifferences;
import io.sablewire.zonedb.history.RRsetChange;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneView;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Gives a zone the records of an earlier version. A small difference is one edit. A large one, or
 * one across a large import, is loaded as a new generation. Thread-safe; methods block.
 */
public final class ZoneReverter {
  /** About 500,000 small RRsets. */
  private static final long MAX_PLAN_BYTES = 128 << 20;

  private static final int MAX_LARGE_REVERT_COUNT = 2;
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** How many RRsets concurrent edits can add before the zone must be counted again. */
  private static final int COUNT_MARGIN = 1024;

  private final ZoneWriter writer;
  private final ZoneDatabase database;
  private final ZoneQueries zones;
  private final GenerationStager stager;

  // Guarded by itself. The operator is the empty string.
  private final Set<String> accountsWithLargeReverts = new HashSet<>();

  @VisibleForTesting
  public ZoneReverter(ZoneWriter writer, ZoneDatabase database) {
    this(writer, database, GenerationStager.NONE);
  }

  public ZoneReverter(ZoneWriter writer, ZoneDatabase database, GenerationStager stager) {
    this.stager = stager;
    this.writer = writer;
    this.database = database;
    zones = new ZoneQueries(database);
  }

  /** Returns the new version. The caller has checked that the client can access {@code zone}. */
  public long revertZone(ZoneTarget target, Zone zone, long version, boolean allowsMassDeletion)
      throws IOException, SQLException, InterruptedException {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      try (Reservation reservation = new Reservation(Strings.nullToEmpty(target.account()))) {
        if (zones.isRequestSaved(zone.id(), target.guard().requestId())) {
          // The write repeats its reply. Should the key expire first, version -1 makes it stale.
          return submitRevert(new Revert(target, zone.domain(), version, -1, List.of(), null));
        }
        RevertPlan plan = RevertPlan.readPlan(database, zone, version, reservation::checkMemory);
        Long savedVersion = tryEdit(target, plan, allowsMassDeletion);
        if (savedVersion != null) {
          return savedVersion;
        }
        reservation.acquire();
        return loadGeneration(target, plan, allowsMassDeletion);
      } catch (StaleException _) {
        // The next attempt reads the changes that have come between.
      }
    }
    throw new ApiException(
        409,
        "%s kept changing during the revert to version=%d; nothing was changed. Retry it"
            .formatted(zone.domain(), version));
  }

  /** Returns null if the revert does not fit one edit. */
  private @Nullable Long tryEdit(ZoneTarget target, RevertPlan plan, boolean allowsMassDeletion)
      throws SQLException {
    if (plan.findPointGeneration() != null
        || !ImportDifferences.canList(plan.getChanges().listDifferences())) {
      return null;
    }
    Revert.Size size = allowsMassDeletion ? null : countRevertedRRsets(plan);
    return trySubmit(
        new Revert(
            target,
            plan.getZone().domain(),
            plan.getVersion(),
            plan.getBaseVersion(),
            plan.getChanges().listDifferences(),
            size));
  }

  /** An edit needs only a targeted build, and displaces no rollback point. */
  private @Nullable Long tryEdit(
      ZoneTarget target, Zone zone, ImportDifferences differences, Revert.@Nullable Size size)
      throws SQLException {
    // A write during the comparison may or may not be among the differences.
    if (differences.rrsets() == null
        || zones.findZone(zone.id()).orElseThrow().zoneVersion() > differences.comparedVersion()) {
      return null;
    }
    return trySubmit(
        new Revert(
            target,
            zone.domain(),
            differences.revertedVersion(),
            differences.comparedVersion(),
            Lists.transform(differences.rrsets(), RRsetChange::invert),
            size));
  }

  private @Nullable Long trySubmit(Revert revert) {
    try {
      return submitRevert(revert);
    } catch (CompletionException e) {
      if (e.getCause() instanceof WriteException refusal
          && refusal.getReason() == WriteException.Reason.TOO_LARGE) {
        return null;
      }
      throw e;
    }
  }

  /** Keeps the plan's rollback point. The replaced generation becomes another one. */
  private long loadGeneration(ZoneTarget original, RevertPlan plan, boolean allowsMassDeletion)
      throws IOException, SQLException, InterruptedException {
    Zone zone = plan.getZone();
    long baseGeneration = Objects.requireNonNullElse(plan.findPointGeneration(), zone.generation());
    GenerationLoader loader =
        GenerationLoader.createGeneration(
            database, zone.id(), SegmentStore.isPacked(baseGeneration));
    try (var _ = loader.startHeartbeat()) {
      GenerationCopier copier = new GenerationCopier(database, plan);
      ImportDifferences differences = copier.copyNames(loader, original.isAbandoned());
      long rrsetCount = loader.getRRsetCount();
      if (!allowsMassDeletion) {
        checkDeletions(zone, differences, rrsetCount);
      }
      ZoneTarget target = original.withGuard(original.guard().restartTimeout());
      Long savedVersion =
          tryEdit(
              target,
              zone,
              differences,
              allowsMassDeletion ? null : new Revert.Size(rrsetCount, true));
      if (savedVersion != null) {
        loader.abandonGeneration();
        return savedVersion;
      }
      return stager.stageAndCommit(
          target,
          loader.getGeneration(),
          rrsetCount,
          job -> {
            if (job != null && !allowsMassDeletion) {
              // RRsets may have been added while the image was staged.
              checkDeletions(zone, differences, rrsetCount);
            }
            return writer
                .submit(
                    new WriteRequest.SwitchGeneration(
                        original.withGuard(original.guard().restartTimeout()),
                        loader.getGeneration(),
                        rrsetCount,
                        copier.createCommitPatch(),
                        job,
                        differences))
                .join()
                .getVersion();
          });
    } catch (SQLException | RuntimeException e) {
      loader.abandonGeneration();
      throw e;
    }
  }

  /** Assumes that the revert also removes each RRset that was added during the comparison. */
  private void checkDeletions(Zone zone, ImportDifferences differences, long resultCount)
      throws SQLException {
    ChangeCounts counts = differences.counts();
    if (MassDeletions.needsConfirmation(counts, resultCount)) {
      throw RevertOperation.createMassDeletionError(zone.domain(), counts, resultCount);
    }
    RevertPlan recent =
        RevertPlan.readPlan(
            database, zone, differences.comparedVersion(), ZoneReverter::checkMemoryLimit);
    long addedCount = ChangeCounts.countChanges(recent.getChanges().listDifferences()).added();
    if (recent.findPointGeneration() != null
        || MassDeletions.needsConfirmation(
            new ChangeCounts(counts.added(), counts.changed(), counts.removed() + addedCount),
            resultCount)) {
      throw new StaleException();
    }
  }

  private static void checkMemoryLimit(long byteCount) {
    if (byteCount > MAX_PLAN_BYTES) {
      throw new ApiException(
          413,
          "The RRsets that have changed since that version hold more than %d bytes; nothing was changed. Revert to a later version, or import a zone file"
              .formatted(MAX_PLAN_BYTES));
    }
  }

  private long submitRevert(Revert revert) {
    try {
      return writer.submit(revert).join().getVersion();
    } catch (CompletionException e) {
      Throwables.throwIfInstanceOf(Throwables.getRootCause(e), StaleException.class);
      throw e;
    }
  }

  /**
   * Counts only until no mass deletion is possible, so the cost is independent of the zone's size.
   */
  private Revert.Size countRevertedRRsets(RevertPlan plan) throws SQLException {
    Zone zone = plan.getZone();
    int maxCount = 2 * plan.getChanges().listDifferences().size() + COUNT_MARGIN;
    int liveCount = 0;
    long countedVersion;
    ZoneView.Cursor cursor = ZoneView.Cursor.START;
    try (ZoneSnapshot snapshot = zones.openSnapshot(zone.domain())) {
      ZoneView view =
          ZoneView.findZone(snapshot, zone.domain(), zone.id())
              .orElseThrow(() -> ZoneAccess.createNotFoundError(zone.id()));
      countedVersion = view.version();
      while (cursor != null && liveCount < maxCount) {
        ZoneView.Page page = view.readPage(null, null, cursor, maxCount - liveCount);
        liveCount += page.rrsets().size();
        cursor = page.next();
      }
    }
    plan.advanceBase(countedVersion);
    List<RRsetChange> differences = plan.getChanges().listDifferences();
    ChangeCounts counts = ChangeCounts.countChanges(differences);
    return new Revert.Size(liveCount - counts.added() + counts.removed(), cursor == null);
  }

  /** The permission of one request to use much memory or to load a generation. */
  private final class Reservation implements AutoCloseable {
    private final String account;
    private boolean isHeld;

    Reservation(String account) {
      this.account = account;
    }

    void checkMemory(long byteCount) {
      checkMemoryLimit(byteCount);
      if (byteCount > ImportDifferences.MAX_LISTED_BYTES) {
        acquire();
      }
    }

    void acquire() {
      synchronized (accountsWithLargeReverts) {
        isHeld =
            isHeld
                || (accountsWithLargeReverts.size() < MAX_LARGE_REVERT_COUNT
                    && accountsWithLargeReverts.add(account));
      }
      if (!isHeld) {
        throw new ApiException(429, "Other large reverts are in progress; retry later");
      }
    }

    @Override
    public void close() {
      if (isHeld) {
        synchronized (accountsWithLargeReverts) {
          accountsWithLargeReverts.remove(account);
        }
      }
    }
  }
}
