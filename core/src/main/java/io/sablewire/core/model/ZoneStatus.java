package io.sablewire.core.model;

/** A zone's lifecycle state. */
public enum ZoneStatus {
  PENDING,
  ACTIVE,
  SUSPENDED,
  MOVED;

  public static ZoneStatus parse(String label) {
    return Labels.findConstant(ZoneStatus.class, label)
        .orElseThrow(
            () ->
                new InvalidInputException(
                    "Invalid status '%s': expected pending, active, suspended or moved"
                        .formatted(label)));
  }

  /** Returns whether a zone with this status owns its domain. A domain has at most one owner. */
  public boolean isOwner() {
    return this == ACTIVE || this == SUSPENDED;
  }

  @Override
  public String toString() {
    return Labels.getLabel(this);
  }
}
