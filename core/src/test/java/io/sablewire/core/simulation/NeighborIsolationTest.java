package io.sablewire.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.build.BuildLimits;
import io.sablewire.core.build.BuildOutcome;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.build.ZoneStep;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.queue.BuildTask;
import io.sablewire.core.queue.GroupSelector;
import io.sablewire.core.queue.WorkQueue;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Bounds the work that a giant zone puts ahead of a neighbor's edit. The bounds count operations,
 * so they do not depend on the machine.
 */
class NeighborIsolationTest {
  private static final BuildLimits LIMITS = new BuildLimits(20, 20, 4, 1 << 20, 1 << 20, 2);
  private static final DnsName NEIGHBOR = DnsName.parse("neighbor.test");

  private final ScriptedDomain giant = new ScriptedDomain(LIMITS);
  private final long zoneId = giant.createZone(ZoneStatus.ACTIVE);
  private final WorkQueue queue = new WorkQueue(BuildPlanner.TARGETED, () -> 0);
  private final GroupSelector selector = new GroupSelector(queue, Duration.ZERO, () -> 0);

  @Test
  void startsANeighborsEditWithoutTheImportOfAGiant() {
    queue.addEvent(giant.importNames(zoneId, 200, 4), 0, 0);
    assertThat(startNeighborEdit()).hasSize(1);
  }

  @Test
  void startsANeighborsEditWhileABulkWorkerHoldsAStep() {
    DnsName domain = giant.importNames(zoneId, 200, 4).domain();
    giant.applyBatch();
    ZoneStep step = giant.planStep(zoneId);
    var _ = queue.addStep(domain, 0, step);
    assertThat(selector.startGroup(true).tasks()).hasSize(1);
    var _ = queue.addStep(domain, 0, step);
    assertThat(startNeighborEdit()).hasSize(1);
  }

  @Test
  void purgesAGiantWithAnImageWithoutAScan() {
    giant.importNames(zoneId, 200, 4);
    giant.applyBatch();
    giant.completeZone(zoneId);
    Change deletion = giant.deleteZone(zoneId);
    giant.storeQueries.clear();

    BuildOutcome outcome = giant.buildEvent(deletion, giant.openSnapshot());

    // The domain key, the zone's range, the pointer and the overlay's range.
    assertThat(((BuildOutcome.Built) outcome).batch().mutations()).hasSize(4);
    assertThat(giant.storeQueries).allMatch(query -> query.ranges().isEmpty());
  }

  @Test
  void purgesAGiantInANeighborsGroupWithBoundedReadsAndWrites() {
    giant.applyBatch();
    giant.editNames(zoneId, 20, 4);
    giant.applyBatch();
    Change deletion = giant.deleteZone(zoneId);
    giant.storeQueries.clear();

    BuildOutcome outcome = giant.buildEvent(deletion, giant.openSnapshot());

    // One range delete and the domain key.
    assertThat(((BuildOutcome.Built) outcome).batch().mutations()).hasSize(2);
    assertThat(giant.storeQueries)
        .filteredOn(query -> !query.ranges().isEmpty())
        .singleElement()
        .matches(StoreReader.Query::limitsTombstones)
        .matches(query -> query.ranges().getFirst().maxKeys() <= LIMITS.maxPointDeletes() + 1);
  }

  private List<BuildTask> startNeighborEdit() {
    queue.addEvent(
        new Change(
            NEIGHBOR,
            new DomainVersion(2, 2),
            1,
            1000,
            Change.Kind.EDIT_RECORDS,
            List.of(DnsName.parse("www").key()),
            List.of(1),
            List.of()),
        0,
        1);
    List<BuildTask> tasks = selector.startGroup(false).tasks();
    assertThat(tasks).extracting(task -> task.getRequest().domain()).contains(NEIGHBOR);
    return tasks;
  }
}
