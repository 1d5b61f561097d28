package io.sablewire.edge.dns;

/** The responder's read access to the edge keys. Called concurrently from the DNS threads. */
public interface DnsStore {
  /** Returns whether the node has caught up since it started. Until then queries get SERVFAIL. */
  boolean isReady();

  /** Returns false while builders fill a new store. Until then queries get SERVFAIL. */
  boolean isFilled();

  /** Returns whether {@link #openQuerySnapshot} has a view that holds every saved domain. */
  default boolean canAnswer() {
    return isReady() && isFilled();
  }

  /**
   * Opens a view that is at least as new as every view opened earlier and every change reported as
   * applied. Called once per query, so implementations should share one reference-counted snapshot.
   */
  DnsSnapshot openQuerySnapshot();

  /** Like {@link #openQuerySnapshot}, but a slow read throws {@link SlowReadException}. */
  default DnsSnapshot openBoundedSnapshot() {
    return openQuerySnapshot();
  }
}
