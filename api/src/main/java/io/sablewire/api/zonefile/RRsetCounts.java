package io.sablewire.api.zonefile;

/** How many of a zone's RRsets an import adds, changes, removes and leaves as they are. */
record RRsetCounts(long added, long changed, long removed, long unchanged) {
  static final RRsetCounts ZERO = new RRsetCounts(0, 0, 0, 0);

  /** Fewer RRsets than this may be replaced by at least as many others without confirmation. */
  private static final int MIN_MASS_REPLACEMENT_COUNT = 10;

  RRsetCounts addCounts(RRsetCounts other) {
    return new RRsetCounts(
        added + other.added,
        changed + other.changed,
        removed + other.removed,
        unchanged + other.unchanged);
  }

  long countPrevious() {
    return changed + removed + unchanged;
  }

  long countImported() {
    return added + changed + unchanged;
  }

  /** Returns whether more than half of the zone's RRsets are removed. */
  boolean needsConfirmation() {
    return removed > changed + unchanged
        && (removed >= MIN_MASS_REPLACEMENT_COUNT || removed > added);
  }
}
