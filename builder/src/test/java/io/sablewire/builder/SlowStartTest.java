package io.sablewire.builder;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SlowStartTest {
  private final SimulatedGroup group = new SimulatedGroup();

  @Test
  void movesPartitionsToANewBuilderInSteps() {
    rebalanceGroup(Map.of("warm", 16));
    SlowStart slowStart = new SlowStart();
    List<Integer> ownedCounts = new ArrayList<>();
    for (int second = 0; !slowStart.isFinished(); second++) {
      rebalanceGroup(Map.of("warm", 16, "cold", slowStart.getShareLimit()));
      ownedCounts.add(countPartitions("cold"));
      slowStart.recordPoll(500, countPartitions("cold"), Duration.ofSeconds(second).toNanos());
    }
    assertThat(ownedCounts).containsExactly(1, 1, 1, 2, 2, 2, 4, 4, 4, 8, 8, 8);
  }

  @Test
  void exceedsTheLimitsOnlyWithoutAWarmBuilder() {
    rebalanceGroup(Map.of("first", 1, "second", 1));
    assertThat(List.of("first", "second")).allMatch(member -> countPartitions(member) == 8);
    rebalanceGroup(Map.of("first", 16, "second", 1, "third", 1));
    assertThat(countPartitions("third")).isEqualTo(1);
    rebalanceGroup(Map.of("third", 1));
    assertThat(countPartitions("third")).isEqualTo(16);
  }

  @Test
  void finishesAfterOneStepWithoutLoad() {
    SlowStart slowStart = new SlowStart();
    slowStart.recordPoll(0, 1, 0);
    assertThat(slowStart.getShareLimit()).isEqualTo(1);
    slowStart.recordPoll(1, 1, Duration.ofSeconds(1).toNanos());
    assertThat(slowStart.isFinished()).isTrue();
  }

  private int countPartitions(String member) {
    return group.getPartitions(member).size();
  }

  private void rebalanceGroup(Map<String, Integer> limits) {
    group.rebalance(Maps.transformValues(limits, SimulatedGroup::createStatus));
  }
}
