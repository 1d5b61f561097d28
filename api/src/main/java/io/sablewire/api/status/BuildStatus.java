package io.sablewire.api.status;

import io.sablewire.core.store.BuildState;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.Failure;
import io.sablewire.core.store.Sweep;
import io.sablewire.zonedb.query.ZoneRow;
import org.jspecify.annotations.Nullable;

/**
 * The {@code build} member of a zone.
 *
 * @param progress the fraction done, from 0 to 1
 */
public record BuildStatus(BuildState state, @Nullable String reason, double progress) {
  public static final BuildStatus PENDING = new BuildStatus(BuildState.PENDING, null, 0);

  /** Returns the status of {@code row} on an edge node that has {@code state}. */
  static BuildStatus from(ZoneRow row, DomainState state) {
    Sweep sweep = state.findSweep(row.zone().id()).orElse(null);
    Failure failure = state.failure();
    double progress = sweep == null ? 0 : sweep.getProgress();
    BuildState buildState = state.getZoneProgress(row.zone().id(), row.zoneVersion());
    return switch (buildState) {
      case PENDING -> PENDING;
      case IN_SYNC -> new BuildStatus(buildState, null, 1);
      case FAILED ->
          new BuildStatus(buildState, failure == null ? null : failure.reason(), progress);
      case DELAYED ->
          new BuildStatus(
              buildState,
              sweep == null
                  ? describeDelay(state, row.zone().id())
                  : "The full build does not fit one batch: " + sweep.build().reason(),
              progress);
    };
  }

  private static String describeDelay(DomainState state, long zoneId) {
    return state.isSplit(zoneId)
        ? "The changed names do not fit one batch"
        : "The zone is served until its successor is complete";
  }
}
