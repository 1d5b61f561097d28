package io.sablewire.api.status;

import io.sablewire.core.store.BuildState;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.Failure;
import io.sablewire.core.store.ZoneState;
import io.sablewire.core.store.ZoneSync;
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
    ZoneState zone = state.getZone(row.zone().id());
    Failure failure = state.failure();
    // The store learns of a scan only by its result.
    double progress = zone.staging() == null ? 0 : 0.5;
    BuildState buildState = state.getZoneProgress(row.zone().id(), row.zoneVersion());
    return switch (buildState) {
      case PENDING -> PENDING;
      case IN_SYNC -> new BuildStatus(buildState, null, 1);
      case FAILED ->
          new BuildStatus(buildState, failure == null ? null : failure.reason(), progress);
      case DELAYED ->
          new BuildStatus(
              buildState,
              zone.sync() instanceof ZoneSync.Delayed open
                      && zone.zoneId() != state.retainedZoneId()
                  ? "The full build does not fit one batch: " + open.build().reason()
                  : "The zone is served until its successor is complete",
              progress);
    };
  }
}
