package io.sablewire.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.build.BuildLimits;
import io.sablewire.core.build.BuildMode;
import io.sablewire.core.build.BuildOutcome;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.core.store.BuildState;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.ZoneState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads and memory are bounded, and only the limits of a batch delay a change. */
class BuildBudgetTest {
  private static final int RDATA_BYTES = 1000;

  private final ScriptedDomain domain =
      new ScriptedDomain(new BuildLimits(100, 100, 4, 8000, 200_000, 8));
  private final long owner = domain.createZone(ZoneStatus.ACTIVE);

  @Test
  void buildsImportsOfManyPagesAtomically() {
    for (int nameCount : List.of(100, 90, 1)) {
      domain.importNames(owner, nameCount, RDATA_BYTES);
      assertThat(domain.applyBatch().hasOpenWork()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void replacesAnOversizedZoneWithASmallOneAtomically(int nameCount) {
    domain.importNames(owner, 300, 4);
    domain.applyBatch();
    domain.completeZone(owner);
    domain.importNames(owner, nameCount, 4);
    assertThat(domain.applyBatch().hasOpenWork()).isFalse();
  }

  @Test
  void buildsEditsOfManyPagesAtomically() {
    domain.applyBatch();
    for (int rdataBytes : List.of(RDATA_BYTES, RDATA_BYTES, 4)) {
      domain.editNames(owner, 100, rdataBytes);
      assertThat(domain.applyBatch().hasOpenWork()).isFalse();
    }
  }

  @Test
  void sharesOneBudgetAmongTheZonesOfADomain() {
    for (int i = 0; i < 10; i++) {
      domain.importNames(domain.createZone(ZoneStatus.PENDING), 3, RDATA_BYTES);
    }
    assertThat(domain.computeOutcome(BuildMode.ISOLATED))
        .isInstanceOf(BuildOutcome.NeedsIsolation.class);
    assertThat(domain.applyBatch().hasOpenWork()).isFalse();
  }

  @Test
  void holdsOnlyThePendingZonesThatDoNotFitTheBatch() {
    for (int i = 0; i < 4; i++) {
      domain.importNames(domain.createZone(ZoneStatus.PENDING), 60, RDATA_BYTES);
    }
    long successor = domain.createZone(ZoneStatus.ACTIVE);
    domain.importNames(successor, 60, RDATA_BYTES);
    assertThat(domain.applyBatch().zones())
        .extracting(ZoneState::zoneId)
        .hasSize(3)
        .doesNotContain(successor);
  }

  @Test
  void keepsTheOwnersEditAtomicIfAnotherZoneOverflowsTheBatch() {
    long other = domain.createZone(ZoneStatus.PENDING);
    domain.applyBatch();
    Change bulkEdit = domain.editNames(other, 100, 3 * RDATA_BYTES);
    Change edit = domain.editNames(owner, 100, 4);
    DomainState state = domain.applyBatch();
    assertThat(state.getProgress(bulkEdit)).isEqualTo(BuildState.DELAYED);
    assertThat(state.getProgress(edit)).isEqualTo(BuildState.IN_SYNC);
  }

  @Test
  void limitsTheTombstonesOfEveryScanInASharedBuild() {
    long other = domain.createZone(ZoneStatus.PENDING);
    domain.applyBatch();
    domain.deleteZone(other);
    domain.importNames(owner, 1, 4);
    domain.storeQueries.clear();
    assertThat(domain.computeOutcome(BuildMode.SHARED)).isInstanceOf(BuildOutcome.Built.class);
    assertThat(domain.storeQueries)
        .filteredOn(query -> !query.ranges().isEmpty())
        .hasSize(2)
        .allMatch(StoreReader.Query::limitsTombstones);
  }
}
