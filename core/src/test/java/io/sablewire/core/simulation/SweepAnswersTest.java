package io.sablewire.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.build.BuildLimits;
import io.sablewire.core.build.SweepRange;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.NameValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.ZoneStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Answers that depend on several names, while a sweep has written only some of them. */
class SweepAnswersTest {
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
  void deletesAWildcardBeforeTheRemovedNamesThatItWouldMatch() {
    NameRecords wildcard = createName("*", Type.TXT);
    NameRecords host = createName("app", Type.TXT);
    replaceImport(List.of(wildcard, host));
    while (domain.advanceSweep(zoneId).hasOpenWork()) {
      assertThat(!domain.hasName(zoneId, wildcard.name()) || domain.hasName(zoneId, host.name()))
          .isTrue();
    }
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
  void keepsARowThatWasChangedByHandAfterTheScan(boolean isInSplitBuild) {
    replaceImport(List.of());
    NameRecords edited = createName("a", Type.TXT);
    NameRecords loaded = createName("a", Type.PTR);
    if (isInSplitBuild) {
      domain.editNames(zoneId, 11, 4);
    }
    domain.editRecords(zoneId, Map.of(edited.name(), edited));
    if (isInSplitBuild) {
      domain.applyBatch();
    }
    SweepRange range = domain.scanRange(zoneId, 2);
    domain.requestRebuild(zoneId, loaded);
    while (domain.applyBatch().splitBuild() != null) {
      assertThat(isInSplitBuild).isTrue();
    }
    domain.applyBatch(range);
    assertThat(domain.getStoredKeys())
        .containsEntry(EdgeKeys.getNameKey(zoneId, loaded.name()), NameValue.encode(loaded));
  }

  /** Builds one import completely, and opens the sweep of another. */
  private void replaceImport(List<NameRecords> oldRecords, NameRecords... newRecords) {
    completeImport(oldRecords);
    domain.importRecords(zoneId, newRecords);
    domain.applyBatch();
  }

  private void completeImport(List<NameRecords> records) {
    domain.importRecords(zoneId, records.toArray(NameRecords[]::new));
    domain.applyBatch();
    while (domain.getState().hasOpenWork()) {
      domain.advanceSweep(zoneId);
    }
  }

  private static NameRecords createName(String name, int type) {
    Bytes rdata = Bytes.wrap(DnsName.parse("www.d0.test").toName().toWire());
    return new NameRecords(DnsName.parse(name).key(), List.of(new RRset(type, 60, List.of(rdata))));
  }
}
