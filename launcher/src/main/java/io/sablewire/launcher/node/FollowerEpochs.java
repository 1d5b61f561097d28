package io.sablewire.launcher.node;

import java.util.Optional;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Chooses the epoch by which a leader checks a follower's log. Public for {@link KafkaPatches}. */
public final class FollowerEpochs {
  private FollowerEpochs() {}

  /** Returns the epoch of the last record, or else the last epoch that {@code log} has opened. */
  public static Optional<Integer> findLastRecordEpoch(UnifiedLog log) {
    return log.leaderEpochCache().epochForOffset(log.logEndOffset() - 1).stream()
        .boxed()
        .findAny()
        .or(log::latestEpoch);
  }
}
