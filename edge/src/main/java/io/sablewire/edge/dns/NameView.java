package io.sablewire.edge.dns;

import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import java.util.List;

/** The names of one version of a zone. */
interface NameView {
  /** Returns the RRsets at {@code name}, even if a zone cut or a DNAME occludes it. */
  List<RRset> readRRsets(NameKey name);

  /** Returns whether {@code name} or any of its descendants has records. */
  boolean nameExists(NameKey name);

  /** Returns whether the stored keys may not show the records or the existence of {@code name}. */
  default boolean overridesName(NameKey name) {
    return false;
  }
}
