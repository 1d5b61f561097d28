package io.sablewire.core.queue;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import org.junit.jupiter.api.Test;

class FairQueueTest {
  private record Item(String account, int cost, int id) {}

  private final FairQueue<String, Item> queue = new FairQueue<>();
  private int nextId;

  @Test
  void sharesByCostAndNotByCount() {
    addItems("large", 100, 1000);
    addItems("small", 1, 10_000);
    Multiset<String> costs = HashMultiset.create();
    for (int i = 0; i < 5000; i++) {
      Item item = takeItem();
      costs.add(item.account(), item.cost());
      assertThat(Math.abs(costs.count("large") - costs.count("small"))).isLessThanOrEqualTo(100);
    }
  }

  @Test
  void servesANewFlowAtOnceButGivesItNoCredit() {
    addItems("early", 1, 1000);
    for (int i = 0; i < 500; i++) {
      takeItem();
    }
    addItems("late", 1, 1000);
    assertThat(takeItem().account()).isEqualTo("late");
    assertThat(takeItem().account()).isEqualTo("early");
  }

  @Test
  void keepsTheChargeOfAFlowThatQueuesOneItemAtATime() {
    addItems("small", 1, 1000);
    addItems("large", 100, 1);
    int largeCount = 0;
    for (int i = 0; i < 500; i++) {
      if (takeItem().account().equals("large")) {
        largeCount++;
        addItems("large", 100, 1);
      }
    }
    assertThat(largeCount).isEqualTo(5);
  }

  @Test
  void forgetsIdleFlows() {
    addItems("steady", 1, 10_000);
    for (int i = 0; i < 4000; i++) {
      addItems("account" + i, 1, 1);
      takeItem();
      takeItem();
      assertThat(queue.countFlows()).isLessThan(10);
    }
    while (queue.size() > 0) {
      takeItem();
    }
    assertThat(queue.countFlows()).isZero();
  }

  private void addItems(String account, int cost, int count) {
    for (int i = 0; i < count; i++) {
      queue.add(account, new Item(account, cost, nextId++));
    }
  }

  private Item takeItem() {
    Item item = requireNonNull(queue.peek());
    queue.charge(item.account(), item.cost());
    queue.remove(item.account(), item);
    return item;
  }
}
