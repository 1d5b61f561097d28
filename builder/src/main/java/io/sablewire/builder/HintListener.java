package io.sablewire.builder;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.sablewire.changelog.HintCodec.Hints;
import io.sablewire.core.build.ReplicatedVersions;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import java.util.List;

/** Starts the builds of one transaction as one group, ahead of its events. Thread-safe. */
record HintListener(
    BuildScheduler scheduler, ReplicatedVersions replicatedVersions, BuilderMetrics metrics) {
  /**
   * A builder with more queued events (about 2,000 domains) is behind, and gains nothing from
   * hints.
   */
  private static final long MAX_QUEUED_BYTES = 1_800_000;

  private static final int MAX_HINTED_NAMES = 16;

  /** Of one transaction. The writes of a busy domain share one whenever a commit is slow. */
  private static final int MAX_HINTS_PER_DOMAIN = 64;

  void queueHints(Hints hints) {
    // Also for the changes that wait for their events.
    replicatedVersions.addChanges(hints.changes());
    if (hints.changes().isEmpty() || scheduler.getSizeBytes() > MAX_QUEUED_BYTES) {
      return;
    }
    metrics.hintStage.recordSince(hints.commitTime());
    Multiset<DnsName> domains =
        HashMultiset.create(Lists.transform(hints.changes(), Change::domain));
    // A burst gains more from merging.
    List<Change> changes =
        hints.changes().stream()
            .filter(
                change ->
                    domains.count(change.domain()) <= MAX_HINTS_PER_DOMAIN
                        && change.names().size() <= MAX_HINTED_NAMES)
            .toList();
    metrics.hints.inc(changes.size());
    scheduler.addHints(changes);
  }
}
