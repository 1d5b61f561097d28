package io.sablewire.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.build.BuildLimits;
import io.sablewire.core.build.ZoneStep;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.NameValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.core.store.BuildState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** A zone whose rows were changed by hand, until the scan of its requested rebuild has ended. */
class UnverifiedZoneTest {
  private final ScriptedDomain domain =
      new ScriptedDomain(new BuildLimits(10, 10, 2, 1 << 20, 1 << 20, 8));
  private final long zoneId = domain.createZone(ZoneStatus.ACTIVE);

  @ParameterizedTest
  @ValueSource(ints = {Type.NS, Type.DNAME})
  void findsAnEditBelowACutThatWasRemovedByHand(int type) {
    NameRecords keptCut = createName("y", type);
    completeImport(List.of(createName("x", type), keptCut));
    domain.requestRebuild(zoneId, createName("x", Type.TXT));
    NameRecords hidden = createName("a.b.x", Type.TXT);
    NameRecords glue = createName("a.y", Type.TXT);
    Change hiddenEdit = domain.editRecords(zoneId, Map.of(hidden.name(), hidden));
    Change glueEdit = domain.editRecords(zoneId, Map.of(glue.name(), glue));
    domain.applyBatch();
    assertThat(domain.isVisible(hiddenEdit)).isFalse();
    assertThat(domain.isVisible(glueEdit)).isTrue();
  }

  @Test
  void writesOnlyTheNamesThatDiffer() {
    completeImport(List.of());
    NameRecords loaded = createName("a", Type.PTR);
    domain.requestRebuild(zoneId, loaded);
    Change rebuild = domain.getLastChange();
    long imageId = domain.applyBatch().getZone(zoneId).image().id();
    assertThat(domain.getState().getProgress(rebuild)).isEqualTo(BuildState.DELAYED);
    assertThat(domain.planStep(zoneId))
        .isInstanceOfSatisfying(
            ZoneStep.Reconcile.class,
            step -> assertThat(step.names()).containsExactly(loaded.name()));
    assertThat(domain.advanceZone(zoneId).getProgress(rebuild)).isEqualTo(BuildState.IN_SYNC);
    assertThat(domain.getState().getZone(zoneId).image().id()).isEqualTo(imageId);
  }

  @Test
  void findsADeletedNameThatAWildcardChangedByHandStillMatches() {
    NameRecords host = createName("app.b", Type.TXT);
    completeImport(List.of(createName("*.b", Type.TXT), host));
    domain.requestRebuild(zoneId, createName("*.b", Type.PTR));
    Change deletion =
        domain.editRecords(zoneId, Map.of(host.name(), new NameRecords(host.name(), List.of())));
    domain.applyBatch();
    assertThat(domain.isVisible(deletion)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsARowThatWasChangedByHandAfterTheScan(boolean hasOverflowingEdit) {
    completeImport(List.of());
    domain.importRecords(zoneId);
    NameRecords edited = createName("a", Type.TXT);
    NameRecords loaded = createName("a", Type.PTR);
    domain.editRecords(zoneId, Map.of(edited.name(), edited));
    domain.applyBatch();
    ZoneStep step = domain.planStep(zoneId);
    if (hasOverflowingEdit) {
      domain.editNames(zoneId, 11, 4);
    }
    domain.requestRebuild(zoneId, loaded);
    domain.applyBatch(step);
    domain.completeZone(zoneId);
    assertThat(domain.getStoredKeys())
        .containsEntry(EdgeKeys.getNameKey(zoneId, loaded.name()), NameValue.encode(loaded));
  }

  private void completeImport(List<NameRecords> records) {
    domain.importRecords(zoneId, records.toArray(NameRecords[]::new));
    domain.applyBatch();
    domain.completeZone(zoneId);
  }

  private static NameRecords createName(String name, int type) {
    Bytes rdata = Bytes.wrap(DnsName.parse("www.d0.test").toName().toWire());
    return new NameRecords(DnsName.parse(name).key(), List.of(new RRset(type, 60, List.of(rdata))));
  }
}
