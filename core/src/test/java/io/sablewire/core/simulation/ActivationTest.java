package io.sablewire.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.build.BuildLimits;
import io.sablewire.core.keys.DomainValue;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.core.store.BuildState;
import io.sablewire.core.store.DomainState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the domain key shows while a new owner waits for its import. */
class ActivationTest {
  private final ScriptedDomain domain =
      new ScriptedDomain(new BuildLimits(10, 10, 2, 1 << 20, 1 << 20, 8));
  private final long oldZone = domain.createZone(ZoneStatus.ACTIVE);
  private final long newZone = domain.createZone(ZoneStatus.PENDING);

  @BeforeEach
  void buildZones() {
    domain.editNames(oldZone, 3, 4);
    domain.applyBatch();
  }

  @Test
  void servesASuspensionThatIsMergedWithAnActivation() {
    domain.importNames(newZone, 20, 4);
    Change suspension = domain.setStatus(oldZone, ZoneStatus.SUSPENDED);
    Change activation = domain.setStatus(newZone, ZoneStatus.ACTIVE);
    DomainState state = domain.applyBatch();
    assertThat(domain.findServedOwner()).contains(new DomainValue(oldZone, true));
    assertThat(state.getProgress(suspension)).isEqualTo(BuildState.IN_SYNC);
    assertThat(state.getProgress(activation)).isEqualTo(BuildState.DELAYED);
  }

  @Test
  void makesASecondActivationWaitForTheImportAfterTheFirst() {
    activateAfterImport();
    domain.advanceZone(newZone);
    Change correction = domain.importNames(newZone, 20, 4);
    domain.applyBatch();
    domain.setStatus(oldZone, ZoneStatus.ACTIVE);
    domain.setStatus(newZone, ZoneStatus.ACTIVE);
    assertSwitchesAfter(correction);
  }

  @Test
  void waitsForALaterImportThatReplacesTheStagedOne() {
    activateAfterImport();
    domain.advanceZone(newZone);
    assertSwitchesAfter(domain.importNames(newZone, 20, 4));
  }

  @Test
  void servesAnActivationThatIsMergedWithALaterImport() {
    ModelJob job = domain.stageImport(newZone, 20);
    domain.setStatus(newZone, ZoneStatus.ACTIVE);
    domain.commitImport(job);
    domain.applyBatch();
    assertThat(domain.findServedOwner()).contains(new DomainValue(newZone, false));
  }

  @Test
  void servesATakeoverByCreationWhoseImportIsBeingStaged() {
    long created = domain.createZone(ZoneStatus.ACTIVE);
    Change creation = domain.getLastChange();
    domain.stageImport(created, 20);
    assertThat(domain.getState().getProgress(creation)).isEqualTo(BuildState.IN_SYNC);
    assertThat(domain.findServedOwner()).contains(new DomainValue(created, false));
  }

  @Test
  void servesTheFormerOwnerUntilATakeoverByCreationHasItsUnstagedImport() {
    long created = domain.createZone(ZoneStatus.ACTIVE);
    Change creation = domain.getLastChange();
    domain.importNames(created, 20, 4);
    assertThat(domain.applyBatch().getProgress(creation)).isEqualTo(BuildState.DELAYED);
    assertThat(domain.findServedOwner()).contains(new DomainValue(oldZone, false));
    assertThat(domain.completeZone(created).getProgress(creation)).isEqualTo(BuildState.IN_SYNC);
    assertThat(domain.findServedOwner()).contains(new DomainValue(created, false));
  }

  @Test
  void servesADeletedZoneUntilItsSuccessorIsComplete() {
    Change imported = activateAfterImport();
    Change deletion = domain.deleteZone(oldZone);
    assertThat(domain.applyBatch().getProgress(deletion)).isEqualTo(BuildState.DELAYED);
    assertSwitchesAfter(imported);
    assertThat(domain.getState().builtZoneIds()).containsExactly(newZone);
  }

  @Test
  void needsOneAcceptanceForALostZoneThatIsRetained() {
    domain.importNames(oldZone, 20, 4);
    long lostZone = domain.createZone(ZoneStatus.PENDING);
    domain.setStatus(lostZone, ZoneStatus.ACTIVE);
    domain.applyBatch();
    domain.restoreAndAccept(2);
    assertThat(domain.applyBatch().builtZoneIds()).contains(lostZone);
    while (domain.getState().hasOpenWork()) {
      assertThat(domain.advanceZone(oldZone).failure()).isNull();
    }
    assertThat(domain.getState().builtZoneIds()).doesNotContain(lostZone);
  }

  @Test
  void discardsAPendingActivationOfAnAbandonedHistory() {
    domain.importNames(oldZone, 20, 4);
    activateAfterImport();
    domain.restoreAndAccept(2);
    domain.applyBatch();
    assertThat(domain.findServedOwner()).contains(new DomainValue(oldZone, false));
  }

  @Test
  void stopsServingAnOwnerThatIsDeletedBeforeTheActivation() {
    domain.deleteZone(oldZone);
    activateAfterImport();
    assertThat(domain.findServedOwner()).isEmpty();
  }

  @Test
  void doesNotWaitForTheOverflowingEditOfTheFormerOwner() {
    domain.editNames(oldZone, 30, 4);
    domain.applyBatch();
    domain.setStatus(newZone, ZoneStatus.ACTIVE);
    assertThat(domain.applyBatch().getZone(oldZone).isHeld()).isTrue();
    assertThat(domain.findServedOwner()).contains(new DomainValue(newZone, false));
  }

  @Test
  void keepsTheOwnerOutOfAnotherZonesHold() {
    Change bulkEdit = domain.editNames(newZone, 30, 4);
    Change edit = domain.editNames(oldZone, 10, 4);
    DomainState state = domain.applyBatch();
    assertThat(state.getProgress(bulkEdit)).isEqualTo(BuildState.DELAYED);
    assertThat(state.getProgress(edit)).isEqualTo(BuildState.IN_SYNC);
    assertThat(state.getZoneProgress(oldZone, edit.version().number()))
        .isEqualTo(BuildState.IN_SYNC);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesNoLaterChangeOfTheFormerOwner(boolean isImport) {
    Change imported = activateAfterImport();
    Change change = isImport ? domain.importNames(oldZone, 5, 4) : domain.editNames(oldZone, 5, 4);
    NameKey added = DnsName.parse("n4").key();
    assertThat(domain.applyBatch().getProgress(change)).isEqualTo(BuildState.DELAYED);
    assertThat(domain.hasName(oldZone, added)).isFalse();

    assertSwitchesAfter(imported);
    while (domain.getState().hasOpenWork()) {
      domain.advanceZone(oldZone);
    }
    assertThat(domain.hasName(oldZone, added)).isTrue();
  }

  @Test
  void servesTheWithheldChangesOfAFormerOwnerThatIsActivatedAgain() {
    activateAfterImport();
    Change edit = domain.editNames(oldZone, 5, 4);
    domain.applyBatch();
    domain.setStatus(oldZone, ZoneStatus.ACTIVE);
    assertThat(domain.applyBatch().getProgress(edit)).isEqualTo(BuildState.IN_SYNC);
    assertThat(domain.hasName(oldZone, DnsName.parse("n4").key())).isTrue();
  }

  @Test
  void reportsAMovedZoneAsDelayedWhileItIsServed() {
    long activationVersion = activateAfterImport().version().number() + 1;
    assertThat(domain.getState().getZoneProgress(oldZone, activationVersion))
        .isEqualTo(BuildState.DELAYED);
  }

  @Test
  void doesNotWaitForTheScanOfAnUnknownSetting() {
    domain.importNames(newZone, 20, 4);
    domain.applyBatch();
    while (domain.getState().hasOpenWork()) {
      domain.advanceZone(newZone);
    }
    domain.updateUnknownSetting(newZone);
    domain.setStatus(newZone, ZoneStatus.ACTIVE);
    assertThat(domain.applyBatch().getZone(newZone).isDelayed()).isTrue();
    assertThat(domain.findServedOwner()).contains(new DomainValue(newZone, false));
  }

  @Test
  void doesNotWaitForTheScanOfARequestedRebuild() {
    domain.importNames(newZone, 20, 4);
    domain.applyBatch();
    domain.completeZone(newZone);
    domain.requestRebuild(newZone);
    domain.setStatus(newZone, ZoneStatus.ACTIVE);
    assertThat(domain.applyBatch().getZone(newZone).isDelayed()).isTrue();
    assertThat(domain.findServedOwner()).contains(new DomainValue(newZone, false));
  }

  private Change activateAfterImport() {
    Change imported = domain.importNames(newZone, 20, 4);
    domain.setStatus(newZone, ZoneStatus.ACTIVE);
    domain.applyBatch();
    return imported;
  }

  private void assertSwitchesAfter(Change imported) {
    while (domain.getState().getProgress(imported) != BuildState.IN_SYNC) {
      assertThat(domain.findServedOwner()).contains(new DomainValue(oldZone, false));
      domain.advanceZone(newZone);
    }
    assertThat(domain.findServedOwner()).contains(new DomainValue(newZone, false));
  }
}
