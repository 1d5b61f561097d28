package io.sablewire.core.store;

import io.sablewire.core.keys.UndoKeys;
import java.util.List;

/**
 * Indexes the values that the unfinished imports or the split build of a zone have replaced. With
 * them DNS restores the <i>base</i>, which is the zone before the first layer, and each import
 * within its layer. Edits apply to all these versions.
 *
 * @param hasBase false if the base is not one version, or one that must not be served
 * @param hasKeys false if no layer has written a key, so that the log's end needs no range delete
 * @param layers oldest first; not empty
 */
public record UndoLog(long zoneId, boolean hasBase, boolean hasKeys, List<UndoLayer> layers) {
  /** Bounds the domain's state and the reads of a query. A further layer ends the base. */
  public static final int MAX_LAYER_COUNT = 8;

  public UndoLog {
    layers = List.copyOf(layers);
  }

  public UndoKeys getKeys(UndoLayer layer) {
    return new UndoKeys(zoneId, layer.id());
  }

  /** Returns whether DNS may answer from a version before the import at {@code version}. */
  public boolean precedesImport(long version) {
    return layers.stream()
        .skip(hasBase ? 0 : 1)
        .anyMatch(layer -> !layer.isSplit() && layer.firstVersion() <= version);
  }
}
