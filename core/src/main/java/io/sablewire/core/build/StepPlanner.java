package io.sablewire.core.build;

import io.sablewire.core.model.Zone;
import io.sablewire.core.store.LiveImage;
import io.sablewire.core.store.StagedImage;
import io.sablewire.core.store.ZoneState;
import io.sablewire.core.store.ZoneSync;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks a zone's {@link ZoneStep} and its staged image against the build's snapshot. */
final class StepPlanner {
  private final ChangeHistory history;
  private final ChangedNameCache changedNames;
  private final ZoneBuild build;
  private final BuildLimits limits;

  StepPlanner(
      ChangeHistory history, ChangedNameCache changedNames, ZoneBuild build, BuildLimits limits) {
    this.history = history;
    this.changedNames = changedNames;
    this.build = build;
    this.limits = limits;
  }

  /** An import whose generation is staged needs no step: its commit asks for the switch. */
  void planStep(ZonePlan plan, ZoneState stored, @Nullable ZoneStep step) {
    StagedImage staging = build.getState().staging();
    if (staging != null && staging.followsLiveGeneration() && plan.hasUnlistedImport()) {
      staging = null;
      build.setStaging(null);
    }
    boolean requestsSwitch =
        staging != null
            && ((plan.hasImport() && !staging.followsLiveGeneration())
                || (step instanceof ZoneStep.Switch request && request.imageId() == staging.id()));
    if (staging != null && requestsSwitch && staging.isImageOf(build.getZone())) {
      advanceStaging(staging);
      return;
    }
    switch (step) {
      case ZoneStep.Announce announce -> announceImage(stored, announce);
      case ZoneStep.Discard discard -> discardImage(discard);
      case ZoneStep.Reconcile reconcile -> reconcileNames(plan, reconcile);
      case ZoneStep.PostponeFold postpone -> postponeFold(postpone);
      case ZoneStep.Switch _ -> {}
      case null -> {}
    }
  }

  private void announceImage(ZoneState stored, ZoneStep.Announce step) {
    // A repeated announcement would meet the overlay of the first.
    boolean isKnown =
        stored.listPointers(build.getZone().domain()).stream()
            .anyMatch(pointer -> pointer.imageId() == step.image().id());
    if (!isKnown && history.descendsFrom(step.lastVersion())) {
      build.setStaging(step.image());
    }
  }

  private void discardImage(ZoneStep.Discard step) {
    StagedImage staging = build.getState().staging();
    if (staging != null && staging.id() == step.imageId()) {
      build.setStaging(null);
    }
  }

  private void advanceStaging(StagedImage staging) {
    ChangedNames changed =
        changedNames.collectNames(history, build.getZoneId(), staging, limits.maxNames());
    if (changed == null) {
      build.setStaging(null);
      return;
    }
    build.writeStagedNames(
        new StagedImage(
            staging.id(),
            staging.file(),
            staging.nameCount(),
            staging.generation(),
            changed.throughVersion(),
            changed.rebuildVersion()),
        changed.names());
    if (changed.throughVersion() == history.getVersion()) {
      build.switchImage(limits.computeFoldThreshold(staging.nameCount()));
    }
  }

  /** An unverified zone's edits were built meanwhile. A held zone gets them in this batch. */
  private void reconcileNames(ZonePlan plan, ZoneStep.Reconcile step) {
    Zone zone = build.getZone();
    ZoneState state = build.getState();
    if (!(state.sync() instanceof ZoneSync.Delayed open)
        || open.build().sequence() != step.sequence()
        || (plan.hasUnlistedNames() && !state.isHeld())
        || step.names().size() > limits.maxNames()
        || !history.descendsFrom(step.lastVersion())) {
      return;
    }
    int maxNames = limits.maxNames() - (state.isHeld() ? step.names().size() : 0);
    ChangedNames changed =
        new ChangedNames(Set.of(), step.firstVersion(), 0)
            .collectNext(history, zone.id(), true, maxNames);
    while (changed != null && changed.throughVersion() < history.getVersion()) {
      if (state.isHeld()) {
        return;
      }
      changed = changed.collectNext(history, zone.id(), true, maxNames);
    }
    if (changed != null) {
      build.reconcileNames(step, changed);
    }
  }

  private void postponeFold(ZoneStep.PostponeFold step) {
    LiveImage image = build.getState().image();
    if (image != null && image.id() == step.imageId()) {
      build.setImage(image.withRemainingWrites(step.remainingWrites()));
    }
  }
}
