package io.sablewire.core.plan;

import io.sablewire.core.model.Labels;

/** The five build scopes, from narrowest to widest. The join of two is the later one. */
public enum ScopeKind {
  NAMES,
  NAMES_AND_METADATA,
  APEX_AND_METADATA,
  FULL,
  /** Absorbs the others, because the id of a deleted zone is never used again. */
  PURGE;

  public ScopeKind join(ScopeKind other) {
    return compareTo(other) >= 0 ? this : other;
  }

  public boolean includes(ScopeKind other) {
    return compareTo(other) >= 0;
  }

  @Override
  public String toString() {
    return Labels.getLabel(this);
  }
}
