package io.sablewire.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.build.BuildLimits;
import io.sablewire.core.build.ZoneStep;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.core.store.BuildState;
import io.sablewire.core.store.DomainState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The life of a zone's image. {@link ScriptedDomain} checks the bytes after every batch. */
class ImageTest {
  // An overlay is counted after 50 writes, and folded if it has over 25 keys.
  private final ScriptedDomain domain =
      new ScriptedDomain(new BuildLimits(10, 10, 4, 1 << 20, 1 << 20, 8));
  private final long zoneId = domain.createZone(ZoneStatus.ACTIVE);

  @BeforeEach
  void importNames() {
    domain.commitImport(domain.stageImport(zoneId, 40));
    domain.applyBatch();
  }

  @Test
  void servesEditsWhileAnImportIsStagedAndKeepsThemAtTheSwitch() {
    ModelJob job = domain.stageImport(zoneId, 30);
    Change edit = domain.editNames(zoneId, 5, 8);
    assertThat(domain.applyBatch().getProgress(edit)).isEqualTo(BuildState.IN_SYNC);

    Change imported = domain.commitImport(job);
    DomainState state = domain.applyBatch();

    assertThat(state.getProgress(imported)).isEqualTo(BuildState.IN_SYNC);
    assertThat(state.hasOpenWork()).isFalse();
    assertThat(domain.getStoredKeys()).isEqualTo(domain.getExpectedKeys());
  }

  @Test
  void switchesWithoutReadingTheChangesThatWereReadAhead() {
    ModelJob job = domain.stageImport(zoneId, 30);
    for (int i = 0; i < 200; i++) {
      domain.editNames(zoneId, i == 0 ? 5 : 1, 4);
      domain.applyBatch();
      if (i % 100 == 99) {
        assertThat(domain.readChangedNames(zoneId)).isTrue();
      }
    }
    deleteName(20);
    Change imported = domain.commitImport(job);
    domain.primaryReadCount = 0;

    assertThat(domain.applyBatch().getProgress(imported)).isEqualTo(BuildState.IN_SYNC);

    // A page of the model has at most 5 changes.
    assertThat(domain.primaryReadCount).isLessThan(20);
    assertThat(domain.getStoredKeys()).isEqualTo(domain.getExpectedKeys());
  }

  @Test
  void ignoresChangesThatWereReadAheadFromALostHistory() {
    domain.importNames(zoneId, 30, 4);
    domain.applyBatch();
    assertThat(domain.advanceZone(zoneId).getZone(zoneId).staging()).isNotNull();
    domain.editNames(zoneId, 1, 4);
    assertThat(domain.readChangedNames(zoneId)).isTrue();
    domain.loseCommits(1);
    deleteName(20);

    assertThat(domain.advanceZone(zoneId).hasOpenWork()).isFalse();

    assertThat(domain.getStoredKeys()).isEqualTo(domain.getExpectedKeys());
  }

  @Test
  void holdsTheZoneWhileRoundsWriteMoreKeptNamesThanFitABatch() {
    ModelJob job = domain.stageImport(zoneId, 60);
    for (int i = 0; i < 25; i++) {
      deleteName(i);
      assertThat(domain.readChangedNames(zoneId)).isEqualTo(i < 10);
    }
    Change imported = domain.commitImport(job);
    long serial = domain.getState().serial();
    assertThat(domain.applyBatch().getProgress(imported)).isEqualTo(BuildState.DELAYED);
    assertThat(domain.advanceZone(zoneId).serial()).isEqualTo(serial);
    assertThat(domain.advanceZone(zoneId).getProgress(imported)).isEqualTo(BuildState.IN_SYNC);
  }

  @Test
  void passesASuspensionOfAHeldZone() {
    domain.importNames(zoneId, 30, 4);
    Change suspension = domain.setStatus(zoneId, ZoneStatus.SUSPENDED);
    assertThat(domain.applyBatch().getProgress(suspension)).isEqualTo(BuildState.IN_SYNC);
    assertThat(domain.findServedOwner().orElseThrow().isSuspended()).isTrue();
  }

  @Test
  void doesNotFoldAnOverlayOfFewNamesThatChangeOften() {
    for (int i = 0; i < 5; i++) {
      domain.editNames(zoneId, 10, 4);
      domain.applyBatch();
    }
    assertThat(domain.planStep(zoneId)).isInstanceOf(ZoneStep.PostponeFold.class);
    assertThat(domain.advanceZone(zoneId).hasOpenWork()).isFalse();
  }

  @Test
  void foldsALargeOverlayWithoutANewVersion() {
    for (int i = 0; i < 30; i++) {
      deleteName(i);
    }
    for (int i = 0; i < 2; i++) {
      domain.editNames(zoneId, 10, 4);
      domain.applyBatch();
    }
    DomainState before = domain.getState();
    assertThat(before.isSettled()).isTrue();

    DomainState after = domain.completeZone(zoneId);

    assertThat(after.version()).isEqualTo(before.version());
    assertThat(after.getZone(zoneId).image().nameCount()).isEqualTo(20);
  }

  @Test
  void buildsEditsOfAZoneWhoseImageIsLost() {
    domain.loseImage(zoneId);
    deleteName(3);
    assertThat(domain.getState().isSettled()).isTrue();
    assertThat(domain.getStoredKeys()).isEqualTo(domain.getExpectedKeys());
  }

  @Test
  void releasesAHeldZoneThatGetsASmallImportBeforeEveryStep() {
    domain.importNames(zoneId, 30, 4);
    domain.applyBatch();

    for (int stepCount = 0; stepCount < 2; stepCount++) {
      ZoneStep step = domain.planStep(zoneId);
      domain.importListedNames(zoneId, 2);
      domain.applyBatch(step);
    }

    assertThat(domain.getState().hasOpenWork()).isFalse();
    assertThat(domain.getStoredKeys()).isEqualTo(domain.getExpectedKeys());
  }

  @Test
  void releasesAHeldZoneThatGetsASmallImportAfterEveryPageOfItsScan() {
    domain.importNames(zoneId, 30, 4);
    domain.applyBatch();

    Optional<ZoneStep> step =
        domain.tryPlanStep(zoneId, _ -> domain.importListedNames(zoneId, 9) != null);

    assertThat(step).containsInstanceOf(ZoneStep.Announce.class);
    domain.applyBatch(step.orElseThrow());
    assertThat(domain.advanceZone(zoneId).hasOpenWork()).isFalse();
    assertThat(domain.getStoredKeys()).isEqualTo(domain.getExpectedKeys());
  }

  @Test
  void completesARebuildWhoseComparisonASmallImportFollows() {
    domain.requestRebuild(zoneId);
    domain.applyBatch();
    ZoneStep step = domain.planStep(zoneId);
    domain.importListedNames(zoneId, 2);

    assertThat(domain.applyBatch(step).isSettled()).isTrue();
  }

  @Test
  void discardsTheStagedImageOfAHeldZoneAtAnImportThatListsNoNames() {
    domain.importNames(zoneId, 30, 4);
    domain.applyBatch();
    assertThat(domain.advanceZone(zoneId).getZone(zoneId).staging()).isNotNull();

    domain.importNames(zoneId, 35, 4);

    assertThat(domain.applyBatch().getZone(zoneId).staging()).isNull();
  }

  private void deleteName(int index) {
    NameKey name = DnsName.parse("n" + index).key();
    domain.editRecords(zoneId, Map.of(name, new NameRecords(name, List.of())));
    domain.applyBatch();
  }
}
