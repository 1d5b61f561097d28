package io.sablewire.core.queue;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.sablewire.core.build.BuildOutcome;
import io.sablewire.core.build.ZoneStep;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Failure;
import io.sablewire.core.store.Mutation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

class WorkQueueTest {
  private static final DnsName DOMAIN = DnsName.parse("shop.test");
  private static final int PARTITION = 3;
  private static final long ZONE_ID = 7;

  private final AtomicLong nanos = new AtomicLong();
  private final WorkQueue queue = new WorkQueue(BuildPlanner.TARGETED, nanos::get);

  @Test
  void mergesEventsThatArriveDuringBuildIntoOneBuild() {
    addEdit(1);
    BuildTask first = startBuild(Lane.EDITS);
    LongStream.rangeClosed(2, 10_000).forEach(this::addEdit);
    assertThat(queue.isReady(Lane.EDITS) || queue.isReady(Lane.BULK)).isFalse();
    assertThat(queue.getSizeBytes()).isLessThan(20_000);

    EdgeBatch batch = completeBuild(first, 1);
    assertThat(queue.confirmBatch(batch, batch.state())).isTrue();
    assertThat(startBuild(Lane.BULK).getRequest().eventVersion()).isEqualTo(10_000);
  }

  @Test
  void countsNoMemoryForTheRetryOfAFailedDomain() {
    addEdit(1);
    var _ =
        queue.completeBuild(
            startBuild(Lane.EDITS),
            new BuildOutcome.Unchanged(createState(5, 5, new Failure("fork", true))));
    assertThat(queue.getDomainCount()).isEqualTo(1);
    assertThat(queue.getSizeBytes()).isZero();
  }

  @Test
  void holdsOffsetUntilBatchIsConfirmed() {
    addEdit(5);
    EdgeBatch batch = completeBuild(startBuild(Lane.EDITS), 5);
    assertThat(queue.findOldestOffsets()).containsExactly(Map.entry(PARTITION, 5L));
    queue.confirmBatch(batch, batch.state());
    assertThat(queue.findOldestOffsets()).isEmpty();
    assertThat(queue.getSizeBytes()).isZero();
  }

  @Test
  void rebuildsPipelinedWorkWhenItsParentIsRejected() {
    addEdit(1);
    EdgeBatch first = completeBuild(startBuild(Lane.EDITS), 1);
    addEdit(2);
    BuildTask second = startBuild(Lane.EDITS);
    assertThat(second.getRequest().unconfirmedBatches()).containsExactly(first);

    assertThat(queue.confirmBatch(first, createState(1, 999, null))).isFalse();
    assertThat(queue.completeBuild(second, new BuildOutcome.Unchanged(first.state()))).isFalse();
    assertThat(queue.findOldestOffsets()).containsEntry(PARTITION, 1L);
    assertThat(startBuild(Lane.EDITS).getRequest().unconfirmedBatches()).isEmpty();
  }

  @Test
  void reportsABatchAsAcceptedAfterItsSuccessorWasConfirmed() {
    addEdit(1);
    EdgeBatch first = completeBuild(startBuild(Lane.EDITS), 1);
    addEdit(2);
    EdgeBatch second = completeBuild(startBuild(Lane.EDITS), 2);
    assertThat(queue.confirmBatch(second, second.state())).isTrue();
    assertThat(queue.confirmBatch(first, second.state())).isTrue();
  }

  @Test
  void reportsARejectionAfterThePartitionWasRemoved() {
    addEdit(1);
    EdgeBatch batch = completeBuild(startBuild(Lane.EDITS), 1);
    queue.retainPartitions(Set.of());
    assertThat(queue.confirmBatch(batch, createState(2, 999, null))).isFalse();
  }

  @Test
  void keepsEditsOutOfTheSettingsLane() {
    for (int i = 0; i < 1000; i++) {
      queue.addEvent(
          new Change(
              DnsName.parse("z" + i + ".test"),
              new DomainVersion(2, 2),
              1,
              i,
              Change.Kind.UPDATE_SETTINGS,
              List.of(),
              List.of(),
              List.of("min_ttl")),
          PARTITION,
          i);
    }
    addEdit(1001);
    assertThat(startBuild(Lane.EDITS).getRequest().domain()).isEqualTo(DOMAIN);
    assertThat(queue.startBuilds(Lane.SETTINGS)).hasSize(256);
  }

  @Test
  void releasesOffsetOnlyAfterFailureIsRecordedAndKeepsRetrying() {
    addEdit(1);
    for (Lane lane : List.of(Lane.EDITS, Lane.BULK, Lane.BULK)) {
      BuildTask task = startBuild(lane);
      assertThat(task.getFailureToRecord()).isNull();
      queue.completeBuild(task, new BuildOutcome.Failed(new IllegalStateException("bad row")));
      assertThat(queue.isReady(Lane.BULK)).isFalse();
      nanos.addAndGet(Duration.ofSeconds(1).toNanos());
    }
    BuildTask flagging = startBuild(Lane.BULK);
    assertThat(flagging.getFailureToRecord()).isEqualTo("bad row");
    assertThat(queue.findOldestOffsets()).isNotEmpty();

    queue.completeBuild(
        flagging, new BuildOutcome.Unchanged(createState(0, 1, new Failure("bad row", false))));
    assertThat(queue.findOldestOffsets()).isEmpty();
    nanos.addAndGet(Duration.ofMinutes(1).toNanos());
    assertThat(startBuild(Lane.BULK).getFailureToRecord()).isNull();
  }

  @Test
  void cancelsWorkOfRemovedPartition() {
    CompletableFuture<DomainState> repair =
        queue.addRepair(DOMAIN, PARTITION, Map.of(ZONE_ID, BuildScope.of(ScopeKind.FULL)));
    BuildTask task = startBuild(Lane.BULK);
    queue.retainPartitions(Set.of());
    assertThat(repair).isCancelled();
    assertThat(queue.completeBuild(task, new BuildOutcome.Built(createBatch(1), 0))).isFalse();
    assertThat(queue.getDomainCount()).isZero();
  }

  @Test
  void buildsHintedChangeOnceAndHoldsTheOffsetOfItsEvent() {
    queue.addHint(createEdit(5), PARTITION);
    BuildTask task = startBuild(Lane.EDITS);
    assertThat(queue.findOldestOffsets()).isEmpty();
    addEdit(5);
    assertThat(queue.findOldestOffsets()).containsEntry(PARTITION, 5L);
    EdgeBatch batch = completeBuild(task, 5);
    queue.confirmBatch(batch, batch.state());
    assertThat(queue.getDomainCount()).isZero();
  }

  @Test
  void startsNoBuildOnTopOfAnUnconfirmedPointer() {
    addEdit(1);
    Mutation pointer = new Mutation.Delete(ImageKeys.getPointerKey(ZONE_ID, 1));
    EdgeBatch batch = new EdgeBatch(0, createState(1, 1, null), List.of(pointer), List.of());
    assertThat(queue.completeBuild(startBuild(Lane.EDITS), new BuildOutcome.Built(batch, 1)))
        .isTrue();
    addEdit(2);
    assertThat(queue.isReady(Lane.EDITS)).isFalse();
    queue.confirmBatch(batch, batch.state());
    assertThat(queue.isReady(Lane.EDITS)).isTrue();
  }

  @Test
  void takesAStepWhenEditsLeaveNoGap() {
    addEdit(1);
    completeBuild(startBuild(Lane.EDITS), 1);
    ZoneStep step = new ZoneStep.Switch(ZONE_ID, 1);
    var _ = queue.addStep(DOMAIN, PARTITION, step);
    addEdit(2);
    assertThat(startBuild(Lane.EDITS).getRequest().steps()).containsValue(step);
  }

  private void addEdit(long version) {
    queue.addEvent(createEdit(version), PARTITION, version);
  }

  private static Change createEdit(long version) {
    NameKey name = DOMAIN.relativize(DnsName.parse("n" + version + ".shop.test"));
    return new Change(
        DOMAIN,
        new DomainVersion(version, version),
        version - 1,
        ZONE_ID,
        Change.Kind.EDIT_RECORDS,
        List.of(name),
        List.of(Type.A),
        List.of());
  }

  private BuildTask startBuild(Lane lane) {
    return Iterables.getOnlyElement(queue.startBuilds(lane));
  }

  private EdgeBatch completeBuild(BuildTask task, long version) {
    EdgeBatch batch = createBatch(version);
    assertThat(queue.completeBuild(task, new BuildOutcome.Built(batch, 1))).isTrue();
    return batch;
  }

  private static EdgeBatch createBatch(long version) {
    return new EdgeBatch(version - 1, createState(version, version, null), List.of(), List.of());
  }

  private static DomainState createState(long version, long batchId, @Nullable Failure failure) {
    return new DomainState(
        DOMAIN,
        new DomainVersion(version, version),
        batchId,
        version,
        EdgeKeys.FORMAT_VERSION,
        List.of(ZONE_ID),
        List.of(),
        null,
        failure,
        version);
  }
}
