package io.sablewire.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.build.BatchBuilder;
import io.sablewire.core.build.BuildLimits;
import io.sablewire.core.build.BuildOutcome;
import io.sablewire.core.build.BuildRequest;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.store.BatchGuard;
import io.sablewire.core.store.EdgeBatch;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A zone's keys may be its last copy, so only a recorded deletion purges them. */
class PurgeEvidenceTest {
  private final Random random = new Random(0);
  private final ModelDatabase database = new ModelDatabase(1);
  private final ModelStore store = new ModelStore();

  @Test
  void flagsADomainWhoseZoneHasNeitherRowNorTombstone() {
    DomainRevision created = new HistoryGenerator(database, random).commitRandomWrite();
    assertThat(created.zones).isNotEmpty();
    store.applyBatch(buildDomain(created.domain), BatchGuard::accepts);
    database.commitRevision(new DomainRevision(created.parent, created.change, 0, new TreeMap<>()));

    EdgeBatch batch = buildDomain(created.domain);

    assertThat(batch.mutations()).isEmpty();
    assertThat(batch.state().failure().isFork()).isTrue();
  }

  private EdgeBatch buildDomain(DnsName domain) {
    BatchBuilder builder =
        new BatchBuilder(
            BuildPlanner.TARGETED,
            BuildLimits.DEFAULT,
            query -> store.read(query, 0, random),
            database::generateId);
    List<BuildOutcome> outcomes =
        builder.buildDomains(
            List.of(BuildRequest.of(domain, 0)),
            store.getPosition(),
            () -> new ModelSnapshot(database, true, 0, random, () -> {}));
    return ((BuildOutcome.Built) outcomes.getFirst()).batch();
  }
}
