package io.sablewire.store;

/** Positions above {@code after} and up to {@code through}, in which every batch was accepted. */
public record AcceptedRange(long after, long through) {
  /** Returns whether this covers an append that began after one position and ended at another. */
  public boolean containsAppend(long positionBefore, long appendPosition) {
    return after <= positionBefore && positionBefore < appendPosition && appendPosition <= through;
  }
}
