package io.sablewire.core.store;

/**
 * How a zone's keys relate to its domain's version. Only a build whose scope does not fit one batch
 * leaves {@link Current}.
 *
 * <pre>
 * Current          -&gt; Unverified  a requested rebuild, a repair or an unknown setting
 * any              -&gt; Held        records changed at unknown or too many names, and no image of
 *                                 them is staged; or the zone is retained for a successor
 * Unverified, Held -&gt; Current     a scan's differences, a switch to an image, or a full build
 * Unverified, Held -&gt; Unverified  the first two, if a rebuild was requested after the scan began
 * </pre>
 */
public sealed interface ZoneSync {
  ZoneSync CURRENT = new Current();

  /** The keys equal a full rebuild at the domain's version. */
  record Current() implements ZoneSync {}

  /** A full build is open. */
  sealed interface Delayed extends ZoneSync {
    /** Returns the version of the first change that the open build covers; 0 if unknown. */
    long firstVersion();

    /**
     * Returns the history entry so far, which the closing batch writes. Its sequence, that of the
     * opening batch, identifies the build.
     */
    BuildRecord build();
  }

  /** Every listed change is built, but rows may have been changed by hand. */
  record Unverified(long firstVersion, BuildRecord build) implements Delayed {}

  /**
   * No batch writes the zone's keys until one brings all of them to the domain's version.
   *
   * @param isComplete whether they are those of one earlier version. Otherwise the zone was never
   *     built, or an earlier release stopped in the middle of its rewrite.
   */
  record Held(long firstVersion, BuildRecord build, boolean isComplete) implements Delayed {}
}
