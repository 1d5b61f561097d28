package io.sablewire.edge.dns;

import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.NameValue;
import io.sablewire.core.keys.UndoMarker;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import io.sablewire.core.store.UndoLayer;
import io.sablewire.edge.dns.UndoReader.Existence;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The names after some layers of an undo log. It records each read whose result is unknown. */
final class LayerView implements NameView {
  private final UndoReader reader;
  private final int layerCount;
  private final @Nullable UndoLayer layer;
  private final boolean assumesExistence;
  boolean hasAssumedExistence;
  boolean hasReadUnknownValue;

  /** Whether a limit left an existence unknown, which the layer may have known before. */
  boolean hasExceededLimit;

  /**
   * @param layer the names that are known; null if all are
   * @param assumesExistence the result of {@link #nameExists} where it is unknown
   */
  LayerView(
      UndoReader reader, int layerCount, @Nullable UndoLayer layer, boolean assumesExistence) {
    this.reader = reader;
    this.layerCount = layerCount;
    this.layer = layer;
    this.assumesExistence = assumesExistence;
  }

  @Override
  public List<RRset> readRRsets(NameKey name) {
    hasReadUnknownValue |=
        layer != null && !layer.containsName(name) && reader.readMarker(layer, name) == null;
    Bytes value = reader.readValue(layerCount, name);
    return value == null ? List.of() : NameValue.decode(value);
  }

  @Override
  public boolean nameExists(NameKey name) {
    Existence existence = checkExistence(KeyRange.ofSubtree(name));
    if (existence != Existence.UNKNOWN) {
      return existence == Existence.PRESENT;
    }
    UndoMarker marker = layer == null ? null : reader.readMarker(layer, name);
    Optional<Boolean> marked = marker == null ? Optional.empty() : marker.findExistence(name, name);
    if (marked.isEmpty()) {
      // One assumption for all names does not cover a wildcard that exists while its sibling does
      // not.
      hasReadUnknownValue |= name.isWildcard();
      hasAssumedExistence = true;
      hasExceededLimit |= marker != null;
    }
    return marked.orElse(assumesExistence);
  }

  private Existence checkExistence(KeyRange subtree) {
    List<KeyRange> knownRanges = layer == null ? List.of(subtree) : layer.intersectRange(subtree);
    boolean isComplete = knownRanges.contains(subtree);
    for (KeyRange range : knownRanges) {
      Existence existence =
          isComplete
              ? reader.checkExistence(layerCount, range)
              : reader.findName(layerCount, range);
      hasExceededLimit |= existence == Existence.UNKNOWN;
      if (isComplete || existence == Existence.PRESENT) {
        return existence;
      }
    }
    return Existence.UNKNOWN;
  }

  @Override
  public boolean overridesName(NameKey name) {
    KeyRange subtree = KeyRange.ofSubtree(name);
    return (layer != null && !layer.intersectRange(subtree).contains(subtree))
        || (layerCount < reader.log().layers().size()
            && reader.checkExistence(layerCount, subtree) != Existence.ABSENT);
  }
}
