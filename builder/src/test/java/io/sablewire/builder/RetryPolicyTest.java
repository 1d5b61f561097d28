package io.sablewire.builder;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.queue.BuildTask;
import io.sablewire.core.queue.Lane;
import io.sablewire.core.queue.WorkQueue;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetryPolicyTest {
  private long nowNanos;
  private final WorkQueue queue = new WorkQueue(BuildPlanner.TARGETED, () -> nowNanos);

  @BeforeEach
  void addPurges() {
    for (int i = 0; i < 2; i++) {
      DnsName domain = DnsName.parse("d" + i + ".test");
      queue.addEvent(
          new Change(
              domain,
              new DomainVersion(2, 2),
              1,
              i + 1,
              Change.Kind.DELETE_ZONE,
              List.of(),
              List.of(),
              List.of()),
          0,
          i);
    }
  }

  @Test
  void keepsAGroupTogetherIfTheStoreIsUnavailable() {
    RetryPolicy.retryBuilds(queue, queue.startBuilds(Lane.EDITS), false);
    assertThat(queue.startBuilds(Lane.EDITS)).hasSize(2);
  }

  @Test
  void buildsEachDomainAloneAfterATimeoutAndDelaysTheSlowOne() {
    RetryPolicy.retryBuilds(queue, queue.startBuilds(Lane.EDITS), true);
    assertThat(queue.isReady(Lane.EDITS)).isFalse();
    List<BuildTask> slow = queue.startBuilds(Lane.BULK);
    assertThat(slow).hasSize(1);

    RetryPolicy.retryBuilds(queue, slow, true);
    assertThat(queue.startBuilds(Lane.BULK))
        .singleElement()
        .matches(task -> !task.getRequest().domain().equals(slow.getFirst().getRequest().domain()));
    assertThat(queue.isReady(Lane.BULK)).isFalse();
    nowNanos += RetryPolicy.SLOW_DOMAIN_RETRY_DELAY.toNanos();
    assertThat(queue.startBuilds(Lane.BULK)).hasSize(1);
  }
}
