package io.sablewire.core.store;

import io.sablewire.core.model.Labels;

/** How far a zone or a change has been built. */
public enum BuildState {
  IN_SYNC,
  PENDING,
  DELAYED,
  FAILED;

  @Override
  public String toString() {
    return Labels.getLabel(this);
  }
}
