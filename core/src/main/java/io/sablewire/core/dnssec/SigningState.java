package io.sablewire.core.dnssec;

import io.sablewire.core.model.Labels;

/** The states of a zone that has keys. It signs in all of them. */
public enum SigningState {
  SIGNED,
  /** The new ZSK is published, and the old one signs. */
  ZSK_PUBLISHING,
  /** The new ZSK signs, and the old one is published until its signatures have expired. */
  ZSK_RETIRING,
  /** Both KSKs sign, and the parent may have the DS of both. */
  KSK_PUBLISHING,
  /** Both KSKs sign until the parent has the DS of the new one. */
  AWAITING_DS,
  /** Both KSKs sign until the old DS has expired from caches. */
  KSK_RETIRING,
  /** The setting {@code dnssec} is false, but the parent may have a DS. */
  AWAITING_DS_REMOVAL,
  /** The parent has no DS, but caches may. */
  DISABLING;

  /** The label of a zone without keys. */
  public static final String OFF = "off";

  public boolean isSwitchingOff() {
    return this == AWAITING_DS_REMOVAL || this == DISABLING;
  }

  /** Returns whether a change of the parent's DS RRset ends this state, and not a timer. */
  public boolean awaitsParent() {
    return this == AWAITING_DS || this == AWAITING_DS_REMOVAL;
  }

  @Override
  public String toString() {
    return Labels.getLabel(this);
  }
}
