package io.sablewire.core.build;

import com.google.common.collect.Sets;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.core.keys.UndoKeys;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.Zone;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.Mutation;
import io.sablewire.core.store.Sweep;
import io.sablewire.core.store.UndoLayer;
import io.sablewire.core.store.UndoLog;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One batch's changes to the layers of a zone's {@link UndoLog}, and its ranges' undo entries. */
final class UndoBuild {
  private final long zoneId;
  private final DomainState state;
  private final List<UndoLayer> layers = new ArrayList<>();
  private final List<Mutation> mutations = new ArrayList<>();
  private boolean hasBase = true;

  /** The names that the opening batch of an import's layer writes. */
  private final Set<NameKey> openingNames = new HashSet<>();

  UndoBuild(long zoneId, DomainState state) {
    this.zoneId = zoneId;
    this.state = state;
    state
        .findUndoLog(zoneId)
        .ifPresent(
            log -> {
              layers.addAll(log.layers());
              hasBase = log.hasBase();
            });
  }

  /** Opens the layer of an import that the sweep writes from {@code cursor} on. */
  void openImportLayer(Bytes cursor) {
    if (layers.size() == UndoLog.MAX_LAYER_COUNT) {
      removeOldestLayer();
      hasBase = false;
    }
    UndoLayer layer = addLayer(cursor);
    openingNames.addAll(Sets.filter(NameKey.listContextNames(cursor), layer::containsName));
  }

  /** Opens or removes the layer of a split build. {@code isSplit} holds after this batch. */
  void updateSplitLayer(boolean isSplit) {
    if (isSplit && layers.isEmpty() && !state.isSplit(zoneId)) {
      var _ = addLayer(Bytes.EMPTY);
    } else if (!isSplit && !layers.isEmpty() && layers.getFirst().isSplit()) {
      removeOldestLayer();
    }
  }

  private UndoLayer addLayer(Bytes start) {
    layers.add(
        new UndoLayer(state.sequence() + 1, state.version().number() + 1, start, start, null));
    return layers.getLast();
  }

  private void removeOldestLayer() {
    KeyRange range = getKeys(layers.removeFirst()).getLayerRange();
    mutations.removeIf(mutation -> range.contains(mutation.key()));
    mutations.add(new Mutation.DeleteRange(range));
  }

  /** Ends the log, because the stored keys are one version or are deleted. */
  void removeAllLayers() {
    if (!layers.isEmpty()) {
      layers.clear();
      mutations.clear();
      if (hasStoredKeys()) {
        mutations.add(new Mutation.DeleteRange(UndoKeys.getZoneRange(zoneId)));
      }
    }
  }

  /** At the end of a sweep, deletes the keys of the layers that an older builder dropped. */
  void deleteOrphanedKeys() {
    if (layers.isEmpty() && state.findSweep(zoneId).filter(open -> !open.isLogged()).isPresent()) {
      mutations.clear();
      mutations.add(new Mutation.DeleteRange(UndoKeys.getZoneRange(zoneId)));
    }
  }

  private boolean hasStoredKeys() {
    return state.findUndoLog(zoneId).filter(UndoLog::hasKeys).isPresent();
  }

  /** Records that the zone is not served before its imports through {@code version} are written. */
  void discardVersionsBefore(long version) {
    hasBase = false;
    while (layers.size() > 1 && layers.get(1).firstVersion() <= version) {
      removeOldestLayer();
    }
  }

  /** Extends the newest layer over a range that starts at its end. */
  void addRange(KeyRange names, RangeUndo undo) {
    if (layers.isEmpty() || layers.getLast().isSplit()) {
      return;
    }
    UndoLayer layer = layers.getLast();
    boolean isLastRange = names.to().equals(NameKey.UPPER_BOUND);
    if (layer.isWrapped()
        ? names.to().compareTo(layer.start()) >= 0
        : isLastRange && layer.start().equals(Sweep.FIRST_KEY)) {
      removeAllLayers();
      return;
    }
    UndoKeys keys = getKeys(layer);
    for (KeyValue entry : undo.replacedEntries()) {
      mutations.add(
          new Mutation.Put(keys.getValueKey(EdgeKeys.decodeName(entry.key())), entry.value()));
    }
    // Gaps that meet between two ranges are joined, so that a query skips them in one step.
    List<KeyRange> gaps = new ArrayList<>(undo.gaps());
    Bytes gapStart = layer.gapStart();
    if (gapStart != null) {
      boolean isContinued = !gaps.isEmpty() && gaps.getFirst().from().equals(names.from());
      gaps.addFirst(new KeyRange(gapStart, isContinued ? gaps.removeFirst().to() : names.from()));
    }
    boolean isGapOpen = !isLastRange && !gaps.isEmpty() && gaps.getLast().to().equals(names.to());
    layers.set(
        layers.size() - 1,
        new UndoLayer(
            layer.id(),
            layer.firstVersion(),
            layer.start(),
            isLastRange ? Sweep.FIRST_KEY : names.to(),
            isGapOpen ? gaps.removeLast().from() : null));
    gaps.forEach(gap -> mutations.add(new Mutation.Put(keys.getGapKey(gap.to()), gap.from())));
  }

  Set<NameKey> getOpeningNames() {
    return openingNames;
  }

  private UndoKeys getKeys(UndoLayer layer) {
    return new UndoKeys(zoneId, layer.id());
  }

  /** Returns null if the zone has no log, after the batch's ranges. */
  @Nullable AheadWrites createAheadWrites(Zone zone, ZonePlan plan) {
    UndoLog log = getLog();
    return log == null ? null : new AheadWrites(log, zone, plan, openingNames, mutations);
  }

  List<Mutation> getMutations() {
    return mutations;
  }

  @Nullable UndoLog getLog() {
    return layers.isEmpty()
        ? null
        : new UndoLog(zoneId, hasBase, hasStoredKeys() || !mutations.isEmpty(), layers);
  }
}
