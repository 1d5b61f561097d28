package io.sablewire.core.build;

import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * The most recent versions whose commits a standby has acknowledged. A build of such a version
 * needs no {@link ZoneSnapshot#confirmReads}. Thread-safe. See journal/replication-barrier.md.
 */
public final class ReplicatedVersions {
  /** A version is needed from its hint until its build, and a forgotten one costs a barrier. */
  private static final int MAX_VERSION_COUNT = 16_384;

  private record Entry(DnsName domain, DomainVersion version) {}

  // Oldest first. Guarded by this.
  private final SequencedSet<Entry> entries = new LinkedHashSet<>();

  /**
   * {@code changes} must come from the API node that committed them. An event of the change log is
   * no proof: a product may publish it before its commit is replicated, or after cancelling it.
   */
  public synchronized void addChanges(List<Change> changes) {
    changes.forEach(change -> entries.add(new Entry(change.domain(), change.version())));
    while (entries.size() > MAX_VERSION_COUNT) {
      entries.removeFirst();
    }
  }

  synchronized boolean containsVersion(DnsName domain, DomainVersion version) {
    return entries.contains(new Entry(domain, version));
  }
}
