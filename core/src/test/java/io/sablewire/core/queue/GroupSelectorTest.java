package io.sablewire.core.queue;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.sablewire.core.build.BuildOutcome;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

class GroupSelectorTest {
  private static final Duration INTERVAL = Duration.ofMillis(16);

  private final AtomicLong nanos = new AtomicLong();
  private final WorkQueue queue = createQueue();
  private final GroupSelector selector = new GroupSelector(queue, INTERVAL, nanos::get);
  private long nextOffset;

  @Test
  void startsAtOnceWhenIdleAndThenKeepsTheInterval() {
    assertThat(selector.computeDelayNanos(false)).isEqualTo(Long.MAX_VALUE);
    addEdit(0, 1);
    assertThat(startTasks()).hasSize(1);

    addEdit(1, 1);
    queue.addEvent(createChange(2, 1, Change.Kind.UPDATE_STATUS, List.of()), 0, nextOffset++);
    assertThat(startTasks()).isEmpty();
    assertThat(selector.computeDelayNanos(false)).isEqualTo(Duration.ofMillis(17).toNanos());
    nanos.addAndGet(selector.computeDelayNanos(false));
    assertThat(startTasks()).hasSize(2);
  }

  @Test
  void drainsABacklogWithoutPausesAndSeparatesBusyDomains() {
    addEdit(0, 1);
    IntStream.range(0, 300).forEach(domain -> addEdit(domain, 2));
    GroupSelector.Group quiet = selector.startGroup(false);
    assertThat(quiet.suitsStandby()).isTrue();
    assertThat(quiet.tasks()).hasSize(255);
    assertThat(selector.computeDelayNanos(false)).isZero();
    GroupSelector.Group busy = selector.startGroup(false);
    assertThat(busy.suitsStandby()).isFalse();
    assertThat(busy.tasks()).hasSize(1);
    assertThat(startTasks()).hasSize(44);
  }

  @Test
  void alternatesEditsWithAFloodOfSettings() {
    for (int domain = 1; domain < 1000; domain++) {
      queue.addEvent(createChange(domain, 1, Change.Kind.UPDATE_STATUS, List.of()), 0, domain);
    }
    addEdit(0, 1);
    assertThat(List.of(startTasks().size(), startTasks().size())).containsExactly(256, 1);
  }

  @Test
  void alternatesEditsWithCreationGroupsThatOutlastTheirInterval() {
    for (int domain = 100; domain < 5000; domain++) {
      queue.addEvent(createChange(domain, 1, Change.Kind.CREATE_ZONE, List.of()), 0, nextOffset++);
    }
    for (int domain = 0; domain < 3; domain++) {
      addEdit(domain, 1);
      assertThat(startTasks()).hasSizeGreaterThan(1);
      nanos.addAndGet(Duration.ofSeconds(1).toNanos());
      assertThat(startTasks()).hasSize(1);
      nanos.addAndGet(Duration.ofSeconds(1).toNanos());
    }
  }

  @Test
  void reportsWhenARetryIsDue() {
    addEdit(0, 1);
    queue.retryBuild(startTasks().getFirst(), Duration.ofSeconds(1));
    assertThat(selector.computeDelayNanos(false)).isEqualTo(Duration.ofSeconds(1).toNanos());
  }

  @Test
  void readsThePrimaryAndThenInOrderAfterLaggingSnapshots() {
    addEdit(0, 1);
    queue.completeBuild(startOnlyTask(queue), new BuildOutcome.Lagging());
    BuildTask second = startOnlyTask(queue);
    assertThat(second.needsPrimary()).isTrue();
    assertThat(second.getRequest().expectedVersion()).isPresent();
    queue.completeBuild(second, new BuildOutcome.Lagging());
    assertThat(startOnlyTask(queue).getRequest().expectedVersion()).isEmpty();
  }

  @Test
  void keepsPipeliningABusyDomainAfterASlowCommit() {
    IntStream.rangeClosed(1, 40).forEach(version -> addEdit(0, version));
    completeBuild(startOnlyTask(queue));
    addEdit(0, 41);
    assertThat(queue.isReady(Lane.EDITS)).isTrue();
  }

  @Test
  void startsAHintedGroupWithinTheInterval() {
    addEdit(0, 1);
    assertThat(selector.startGroup(false).tasks()).hasSize(1);
    queue.addHint(createEdit(1, 1), 0);
    assertThat(selector.startGroup(false).tasks()).isEmpty();
    selector.endInterval();
    assertThat(selector.startGroup(false).tasks()).hasSize(1);
  }

  @Test
  void overlapsTwoBatchesOfABurst() {
    for (int round = 0; round < 2; round++) {
      int first = 1 + 300 * round;
      IntStream.range(first, first + 300).forEach(version -> addEdit(0, version));
      completeBuild(startOnlyTask(queue));
    }
    IntStream.range(601, 901).forEach(version -> addEdit(0, version));
    assertThat(queue.isReady(Lane.EDITS)).isFalse();
  }

  @Test
  void skipsTheLateEventOfAServedHintButNotOneOfAnotherHistory() {
    queue.addHint(createEdit(0, 5), 0);
    EdgeBatch batch = completeBuild(startOnlyTask(queue));
    queue.confirmBatch(batch, batch.state());
    Change hinted = createEdit(0, 5);
    queue.addEvent(hinted, 0, 1);
    assertThat(queue.getDomainCount()).isZero();

    queue.addHint(createEdit(0, 6), 0);
    batch = completeBuild(startOnlyTask(queue));
    queue.confirmBatch(batch, batch.state());
    queue.addEvent(
        new Change(
            hinted.domain(),
            new DomainVersion(6, -1),
            5,
            1,
            hinted.kind(),
            hinted.names(),
            hinted.types(),
            List.of()),
        0,
        2);
    assertThat(queue.findOldestOffsets()).containsExactly(Map.entry(0, 2L));
  }

  @Test
  void movesUnconfirmedWorkWithItsOffsetToAnotherQueue() {
    addEdit(0, 1);
    EdgeBatch batch = completeBuild(startOnlyTask(queue));
    addEdit(0, 2);
    BuildTask running = startOnlyTask(queue);
    addEdit(1, 1);

    WorkQueue target = createQueue();
    queue.detachWork(batch.domain()::equals).forEach(target::attachWork);
    assertThat(queue.completeBuild(running, new BuildOutcome.Built(batch, 1))).isFalse();
    assertThat(queue.findOldestOffsets()).containsExactly(Map.entry(0, 2L));
    assertThat(target.findOldestOffsets()).containsExactly(Map.entry(0, 0L));
    assertThat(startOnlyTask(target).getRequest().eventVersion()).isEqualTo(2);
  }

  @Test
  void startsNewZonesInTheirOwnGroupAndNotBehindImports() {
    queue.addEvent(createChange(0, 1, Change.Kind.CREATE_ZONE, List.of()), 0, nextOffset++);
    queue.addEvent(createChange(0, 2, Change.Kind.IMPORT, List.of()), 0, nextOffset++);
    queue.addEvent(createChange(1, 1, Change.Kind.CREATE_ZONE, List.of()), 0, nextOffset++);
    addEdit(2, 1);

    assertThat(startTasks())
        .map(task -> task.getRequest().domain().toString())
        .containsExactly("z1.test.");
    queue.addEvent(createChange(3, 1, Change.Kind.CREATE_ZONE, List.of()), 0, nextOffset++);
    assertThat(startTasks())
        .map(task -> task.getRequest().domain().toString())
        .containsExactly("z2.test.");
    assertThat(startTasks()).isEmpty();
    nanos.addAndGet(selector.computeDelayNanos(false));
    assertThat(startTasks())
        .map(task -> task.getRequest().domain().toString())
        .containsExactly("z3.test.");
  }

  private WorkQueue createQueue() {
    return new WorkQueue(BuildPlanner.TARGETED, nanos::get);
  }

  private List<BuildTask> startTasks() {
    return selector.startGroup(false).tasks();
  }

  private static BuildTask startOnlyTask(WorkQueue source) {
    return Iterables.getOnlyElement(source.startBuilds(Lane.EDITS));
  }

  private EdgeBatch completeBuild(BuildTask task) {
    long version = task.getRequest().eventVersion();
    DomainState state =
        DomainState.create(
            task.getRequest().domain(),
            new DomainVersion(version, version),
            version,
            version,
            List.of(1L));
    EdgeBatch batch = new EdgeBatch(0, state, List.of(), List.of());
    assertThat(queue.completeBuild(task, new BuildOutcome.Built(batch, 1))).isTrue();
    return batch;
  }

  private void addEdit(int domain, long version) {
    queue.addEvent(createEdit(domain, version), 0, nextOffset++);
  }

  private static Change createEdit(int domain, long version) {
    return createChange(domain, version, Change.Kind.EDIT_RECORDS, List.of(NameKey.APEX));
  }

  private static Change createChange(
      int domain, long version, Change.Kind kind, List<NameKey> names) {
    return new Change(
        DnsName.parse("z" + domain + ".test"),
        new DomainVersion(version, version),
        version - 1,
        1,
        kind,
        names,
        names.isEmpty() ? List.of() : List.of(Type.A),
        List.of());
  }
}
