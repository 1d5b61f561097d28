package io.sablewire.core.build;

import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Zone;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.LiveImage;
import io.sablewire.core.store.StagedImage;
import io.sablewire.core.store.ZoneState;
import io.sablewire.core.store.ZoneSync;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Does the work of a full build that does not fit one batch, and returns its result as a {@link
 * ZoneStep}. It writes nothing to the store, and the domain's builds go on meanwhile.
 */
public final class ZoneStager {
  /**
   * A detached generation that an import or a rollback is about to make live. Its rows change only
   * at names that the zone's changes after {@code startVersion} list.
   *
   * @param isOpen reads whether the job is still open with this generation, and so has kept the
   *     rows from being deleted
   */
  public record PendingImport(
      long generation, DomainVersion startVersion, ZoneScan.Seal seal, BooleanSupplier isOpen) {}

  /**
   * What to work on.
   *
   * @param position an edge-log position at which the store had {@code state}
   * @param pendingImport must have been read before this call, so that a commit is not missed
   * @param needsImage whether to skip the search for a few differences: an earlier result of it was
   *     ignored, or the live image is lost
   * @param progress receives the rows scanned so far, and ends the scan by returning false
   */
  public record Task(
      DomainState state,
      long position,
      long zoneId,
      @Nullable PendingImport pendingImport,
      boolean needsImage,
      LongPredicate progress) {}

  private final BuildLimits limits;
  private final StoreReader store;
  private final Supplier<ImageSink> sinks;
  private final LongSupplier imageIds;

  /** {@code imageIds} must return values that are non-zero and unique across all builders. */
  public ZoneStager(
      BuildLimits limits, StoreReader store, Supplier<ImageSink> sinks, LongSupplier imageIds) {
    this.limits = limits;
    this.store = store;
    this.sinks = sinks;
    this.imageIds = imageIds;
  }

  /** Returns nothing if no step is due, or if the scan for it was ended or is invalid. */
  public Optional<ZoneStep> planStep(Task task, ZoneScan.Context context) {
    DomainState state = task.state();
    if (task.zoneId() == state.retainedZoneId()
        || (state.failure() != null && state.failure().isFork())) {
      return Optional.empty();
    }
    Zone zone;
    try (ZoneSnapshot snapshot = context.primary().get()) {
      zone = snapshot.readDomain(state.domain()).findZone(task.zoneId()).orElse(null);
    }
    if (zone == null) {
      return Optional.empty();
    }
    ZoneState stored = state.getZone(zone.id());
    StagedImage staging = stored.staging();
    PendingImport pending = task.pendingImport();
    if (staging != null && staging.isImageOf(zone)) {
      return Optional.of(new ZoneStep.Switch(zone.id(), staging.id()));
    }
    // A held zone does not wait for an import, which may never commit.
    if (pending != null && !stored.isHeld()) {
      return staging != null && staging.generation() == pending.generation()
          ? Optional.empty()
          : compileImage(
                  task, context, pending.generation(), pending.startVersion(), pending.seal())
              .filter(_ -> pending.isOpen().getAsBoolean());
    }
    if (staging != null && !stored.isHeld()) {
      return Optional.of(new ZoneStep.Discard(zone.id(), staging.id()));
    }
    Optional<ZoneStep> shortcut =
        task.needsImage() ? Optional.empty() : findShortcut(task, context, zone, stored);
    if (shortcut.isPresent() || !(stored.hasOpenWork() || task.needsImage())) {
      return shortcut;
    }
    return compileImage(
        task, context, StagedImage.LIVE_GENERATION, state.version(), ZoneScan.Seal.COMPLETE);
  }

  /**
   * Returns whether {@code step} had differences that the build, which left {@code state}, refused.
   */
  public static boolean isReconcileIgnored(ZoneStep step, DomainState state) {
    return step instanceof ZoneStep.Reconcile reconcile
        && state.getZone(step.zoneId()).sync() instanceof ZoneSync.Delayed open
        && open.build().sequence() == reconcile.sequence();
  }

  /** Returns a step that makes an image unnecessary. */
  private Optional<ZoneStep> findShortcut(
      Task task, ZoneScan.Context context, Zone zone, ZoneState stored) {
    if (stored.sync() instanceof ZoneSync.Delayed open) {
      return compareZone(task, context, zone, open);
    }
    LiveImage image = stored.image();
    if (image == null || image.remainingWrites() > 0) {
      return Optional.empty();
    }
    long threshold = limits.computeFoldThreshold(image.nameCount());
    long keyCount = 0;
    KeyRange keys = ImageKeys.getOverlayRange(zone.id(), image.id(), ImageKeys.NAMES);
    while (keys.contains(keys.from()) && keyCount <= threshold / 2) {
      StoreReader.Page page = readStoredPage(task, keys);
      keyCount += page.entries().size();
      keys = new KeyRange(page.next(), keys.to());
    }
    return keyCount > threshold / 2
        ? Optional.empty()
        : Optional.of(new ZoneStep.PostponeFold(zone.id(), image.id(), threshold - keyCount));
  }

  private Optional<ZoneStep> compileImage(
      Task task,
      ZoneScan.Context context,
      long generation,
      DomainVersion firstVersion,
      ZoneScan.Seal seal) {
    if (!task.progress().test(0)) {
      return Optional.empty();
    }
    ZoneScan scan =
        new ZoneScan(
            context,
            task.state().domain(),
            task.zoneId(),
            generation,
            firstVersion,
            limits.scanRows());
    long[] nameCount = {0};
    try (ImageSink sink = sinks.get()) {
      boolean isComplete =
          scan.scanNames(
              seal,
              // A list's values are what Compiler.compileName returns.
              (_, names) -> names,
              names -> {
                sink.addNames(names);
                nameCount[0] += names.getNameCount();
                return task.progress().test(scan.getRowCount());
              });
      DomainVersion lastVersion = isComplete ? scan.findLastVersion().orElse(null) : null;
      if (lastVersion == null) {
        return Optional.empty();
      }
      StagedImage image =
          new StagedImage(
              imageIds.getAsLong(),
              sink.finish(),
              nameCount[0],
              generation,
              firstVersion.number(),
              0);
      return Optional.of(new ZoneStep.Announce(task.zoneId(), image, lastVersion));
    }
  }

  /** Returns nothing as soon as more names differ than one batch should write. */
  private Optional<ZoneStep> compareZone(
      Task task, ZoneScan.Context context, Zone zone, ZoneSync.Delayed open) {
    // From the store's version on, because the store may be read at that version too.
    DomainVersion firstVersion = task.state().version();
    ZoneScan scan =
        new ZoneScan(
            context,
            zone.domain(),
            zone.id(),
            StagedImage.LIVE_GENERATION,
            firstVersion,
            limits.scanRows());
    Set<NameKey> names = new HashSet<>();
    try {
      boolean isComplete =
          scan.scanNames(
              ZoneScan.Seal.COMPLETE,
              (range, page) -> findDifferences(task, zone, range, page.asRecords()),
              differences -> {
                names.addAll(differences);
                return names.size() <= limits.getMaxDifferences()
                    && task.progress().test(scan.getRowCount());
              });
      if (!isComplete) {
        return Optional.empty();
      }
    } catch (MissingImageException e) {
      return Optional.empty();
    }
    return scan.findLastVersion()
        .map(
            lastVersion ->
                new ZoneStep.Reconcile(
                    zone.id(),
                    open.build().sequence(),
                    firstVersion.number(),
                    lastVersion,
                    Set.copyOf(names),
                    scan.getRowCount()));
  }

  /** Stops early once it has found too many. */
  private List<NameKey> findDifferences(
      Task task, Zone zone, KeyRange names, List<NameRecords> records) {
    List<KeyValue> expected = KeyDiff.compileNames(zone, records);
    List<NameKey> differences = new ArrayList<>();
    KeyRange keys = EdgeKeys.getNameRange(zone.id(), names);
    int start = 0;
    while (keys.contains(keys.from()) && differences.size() <= limits.getMaxDifferences()) {
      StoreReader.Page page = readStoredPage(task, keys);
      int end = start;
      while (end < expected.size() && expected.get(end).key().compareTo(page.next()) < 0) {
        end++;
      }
      KeyDiff.computeMutations(expected.subList(start, end), page.entries())
          .forEach(mutation -> differences.add(EdgeKeys.decodeName(mutation.key())));
      start = end;
      keys = new KeyRange(page.next(), keys.to());
    }
    return differences;
  }

  private StoreReader.Page readStoredPage(Task task, KeyRange keys) {
    List<StoreReader.RangeQuery> ranges =
        List.of(new StoreReader.RangeQuery(keys, 2 * limits.scanRows()));
    return store
        .read(new StoreReader.Query(task.position(), List.of(), List.of(), ranges))
        .pages()
        .getFirst();
  }
}
