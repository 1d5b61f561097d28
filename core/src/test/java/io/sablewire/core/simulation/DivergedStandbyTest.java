package io.sablewire.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.build.BuildLimits;
import io.sablewire.core.build.BuildOutcome;
import io.sablewire.core.build.StandbySelector;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.ZoneStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A standby that missed a failover has a commit that the new primary lacks. */
class DivergedStandbyTest {
  private final ScriptedDomain domain = new ScriptedDomain(BuildLimits.DEFAULT);
  private final long zoneId = domain.createZone(ZoneStatus.ACTIVE);
  private ZoneSnapshot diverged;
  private Change edit;

  @BeforeEach
  void loseACommit() {
    domain.applyBatch();
    domain.editNames(zoneId, 1, 4);
    diverged = domain.openStandby();
    domain.loseCommits(1);
    edit = domain.editNames(zoneId, 2, 4);
  }

  @Test
  void buildsAnEventOnlyFromAStandbyThatHasItsToken() {
    assertThat(domain.buildEvent(edit, diverged)).isInstanceOf(BuildOutcome.Lagging.class);
    assertThat(domain.buildEvent(edit, domain.openStandby()))
        .isInstanceOf(BuildOutcome.Built.class);
  }

  @Test
  void makesNoFirstBuildFromAStandby() {
    ScriptedDomain refilled = new ScriptedDomain(BuildLimits.DEFAULT);
    long id = refilled.createZone(ZoneStatus.ACTIVE);
    Change replayed = refilled.editNames(id, 1, 4);
    ZoneSnapshot lagging = refilled.openStandby();
    refilled.editNames(id, 2, 4);
    assertThat(refilled.buildEvent(replayed, lagging)).isInstanceOf(BuildOutcome.Lagging.class);
  }

  @Test
  void readsAStandbyOnlyAtAVersionOfThePrimarysHistory() {
    ZoneSnapshot lagging = domain.openStandby();
    long version = edit.version().number();
    assertThat(isSelected(diverged, version)).isFalse();
    assertThat(isSelected(lagging, version)).isTrue();

    domain.editNames(zoneId, 3, 4);
    assertThat(isSelected(diverged, version)).isFalse();
    assertThat(isSelected(lagging, version)).isTrue();
    assertThat(isSelected(lagging, version + 1)).isFalse();
  }

  private boolean isSelected(ZoneSnapshot standby, long minVersion) {
    return !new StandbySelector(() -> standby, domain::openSnapshot)
        .openSnapshot(edit.domain(), minVersion)
        .isPrimary();
  }
}
