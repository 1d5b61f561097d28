package io.sablewire.core.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.build.BuildOutcome;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.Charge;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.store.DomainState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** How accounts, and old and new events, share the lanes. */
class FairLanesTest {
  private static final int LARGE_NAME_BYTES = 240_000;

  private final AtomicLong nanos = new AtomicLong();
  private final WorkQueue queue = new WorkQueue(BuildPlanner.TARGETED, nanos::get);
  private final GroupSelector selector = new GroupSelector(queue, Duration.ZERO, nanos::get);
  private long nextOffset;

  @Test
  void putsAnotherAccountIntoTheNextGroupOfAFlood() {
    addEdits("flood", 0, 10_000, 4);
    assertThat(queue.startBuilds(Lane.EDITS)).hasSize(256);
    addEdits("other", 0, 1, 4);
    assertThat(listDomains(queue.startBuilds(Lane.EDITS))).startsWith("z0.other.");
  }

  @Test
  void movesOnlyTheExcessOfLargeNamesToTheBulkLane() {
    addEdits("large", 0, 1000, LARGE_NAME_BYTES);
    addEdits("large", 1000, 1, 4);
    addEdits("other", 0, 1, LARGE_NAME_BYTES);
    List<BuildTask> targeted = queue.startBuilds(Lane.EDITS);
    assertThat(listDomains(targeted))
        .containsExactlyInAnyOrder("z0.large.", "z1000.large.", "z0.other.");
    assertThat(queue.startBuilds(Lane.BULK)).hasSize(3);

    targeted.forEach(this::finishBuild);
    addEdits("large", 2000, 2, LARGE_NAME_BYTES);
    assertThat(listDomains(queue.startBuilds(Lane.EDITS))).containsExactly("z2000.large.");
  }

  @Test
  void boundsTheLargeNamesOfManyAccountsAndSharesTheBulkLane() {
    for (int i = 0; i < 100; i++) {
      addEdits("account" + i, 0, i == 0 ? 1000 : 1, LARGE_NAME_BYTES);
    }
    assertThat(queue.countReadyDomains(Lane.EDITS)).isEqualTo(4);
    assertThat(listDomains(queue.startBuilds(Lane.BULK)))
        .containsExactly("z1.account0.", "z0.account4.", "z0.account5.");
  }

  @Test
  void startsANewEditAheadOfItsAccountsBacklog() {
    addEdits("shop", 0, 10_000, 4);
    nanos.addAndGet(Duration.ofSeconds(60).toNanos());
    queue.addEvent(createEdit("shop", 9999, 2, 4), 0, nextOffset++);
    assertThat(listDomains(selector.startGroup(false).tasks())).containsExactly("z9999.shop.");
    assertThat(selector.computeDelayNanos(false)).isZero();
    assertThat(selector.startGroup(false).tasks()).hasSize(256);
  }

  @Test
  void keepsANewEditAheadWhenAnOlderEventOfItsDomainArrivesLater() {
    queue.addEvent(createEdit("shop", 0, 9, 4), 0, 500);
    queue.addBacklogEvent(createEdit("shop", 0, 8, 4), 0, 7);
    queue.addBacklogEvent(createEdit("shop", 1, 8, 4), 0, 8);
    assertThat(listDomains(queue.startBuilds(Lane.EDITS))).containsExactly("z0.shop.");
    assertThat(listDomains(queue.startBuilds(Lane.BACKLOG))).containsExactly("z1.shop.");
    assertThat(queue.findOldestOffsets()).containsExactly(Map.entry(0, 7L));
  }

  @Test
  void drainsTheBacklogWhileNewEditsFillEveryGroup() {
    queue.addBacklogEvent(createEdit("old", 0, 1, 4), 0, nextOffset++);
    for (int i = 0; i < 3; i++) {
      addEdits("new", i, 1, 4);
      assertThat(listDomains(selector.startGroup(false).tasks())).doesNotContain("z0.old.");
    }
    addEdits("new", 3, 1, 4);
    assertThat(listDomains(selector.startGroup(false).tasks())).containsExactly("z0.old.");
  }

  private void finishBuild(BuildTask task) {
    DomainState state =
        DomainState.create(task.getRequest().domain(), new DomainVersion(1, 1), 1, 1, List.of(1L));
    assertThat(queue.completeBuild(task, new BuildOutcome.Unchanged(state))).isFalse();
  }

  private static List<String> listDomains(List<BuildTask> tasks) {
    return tasks.stream().map(task -> task.getRequest().domain().toString()).toList();
  }

  private void addEdits(String account, int firstZone, int zoneCount, int valueBytes) {
    for (int zone = firstZone; zone < firstZone + zoneCount; zone++) {
      queue.addEvent(createEdit(account, zone, 1, valueBytes), 0, nextOffset++);
    }
  }

  private static Change createEdit(String account, int zone, long version, int valueBytes) {
    return new Change(
            DnsName.parse("z" + zone + "." + account),
            new DomainVersion(version, version),
            version - 1,
            1,
            Change.Kind.EDIT_RECORDS,
            List.of(NameKey.APEX),
            List.of(Type.A),
            List.of())
        .withCharge(new Charge(account, 1, valueBytes));
  }
}
