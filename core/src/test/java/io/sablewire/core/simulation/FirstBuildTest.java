package io.sablewire.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.build.BuildLimits;
import io.sablewire.core.keys.DomainValue;
import io.sablewire.core.model.ZoneStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A domain whose first build in a store holds a zone. */
class FirstBuildTest {
  private final ScriptedDomain domain =
      new ScriptedDomain(new BuildLimits(10, 10, 2, 1 << 20, 1 << 20, 8));
  private final long zoneId = domain.createZone(ZoneStatus.PENDING);

  @BeforeEach
  void importNames() {
    domain.importNames(zoneId, 20, 4);
  }

  @Test
  void servesNoFormerOwner() {
    domain.createZone(ZoneStatus.ACTIVE);
    domain.setStatus(zoneId, ZoneStatus.ACTIVE);
    domain.applyBatch();
    do {
      assertThat(domain.findServedOwner()).isEmpty();
    } while (domain.advanceZone(zoneId).hasOpenWork());
    assertThat(domain.findServedOwner()).contains(new DomainValue(zoneId, false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void letsTheParentZoneAnswerForANewDomain(boolean isBuiltBeforeActivation) {
    if (isBuiltBeforeActivation) {
      domain.applyBatch();
    }
    domain.setStatus(zoneId, ZoneStatus.ACTIVE);
    assertThat(domain.applyBatch().isOwnerUnknown()).isFalse();
    assertThat(domain.advanceZone(zoneId).isOwnerUnknown()).isFalse();
  }

  @Test
  void letsTheParentZoneAnswerAfterARequestedRebuild() {
    domain.requestRebuild(zoneId);
    domain.setStatus(zoneId, ZoneStatus.ACTIVE);
    assertThat(domain.applyBatch().isOwnerUnknown()).isFalse();
  }

  @Test
  void servesAnActiveCreationThatIsMergedWithALaterImportOnceItIsWhole() {
    long activeZoneId = domain.createZone(ZoneStatus.ACTIVE);
    domain.importNames(activeZoneId, 20, 4);
    assertThat(domain.applyBatch().isOwnerUnknown()).isFalse();
    assertThat(domain.findServedOwner()).isEmpty();
    domain.completeZone(activeZoneId);
    assertThat(domain.findServedOwner()).contains(new DomainValue(activeZoneId, false));
  }

  @ParameterizedTest
  @ValueSource(strings = {"restore", "failure"})
  void withholdsAnActiveCreationThatAnEarlierStoreMayHaveServed(String cause) {
    long activeZoneId = domain.createZone(ZoneStatus.ACTIVE);
    domain.importNames(activeZoneId, 20, 4);
    if (cause.equals("restore")) {
      domain.commitRestore(activeZoneId);
    } else {
      domain.flagFailure();
    }
    assertThat(domain.applyBatch().withheldZoneId()).isEqualTo(activeZoneId);
    assertThat(domain.getState().isOwnerUnknown()).isTrue();
    assertThat(domain.findServedOwner()).isEmpty();
  }

  @Test
  void reportsAnUnknownOwnerForARestoredDomain() {
    domain.setStatus(zoneId, ZoneStatus.ACTIVE);
    domain.commitRestore(zoneId);
    assertThat(domain.applyBatch().isOwnerUnknown()).isTrue();
    assertThat(domain.advanceZone(zoneId).isOwnerUnknown()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAnUnknownOwnerAfterAFailure(boolean isBuiltBeforeFailure) {
    domain.setStatus(zoneId, ZoneStatus.ACTIVE);
    if (isBuiltBeforeFailure) {
      domain.applyBatch();
    }
    domain.flagFailure();
    assertThat(domain.applyBatch().failure()).isNull();
    assertThat(domain.advanceZone(zoneId).isOwnerUnknown()).isTrue();
  }
}
