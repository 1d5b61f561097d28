package io.sablewire.builder.staging;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.model.DnsName;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StagerFairnessTest {
  private final StagerQueue queue = new StagerQueue(16);
  private long nextZoneId;

  @Test
  void leavesStagersForOtherAccounts() {
    addZones("first", 80);
    List<StagerQueue.Turn> turns = takeTurns();
    assertThat(turns).hasSize(8);
    addZones("second", 80);
    assertThat(takeTurns()).hasSize(4).allMatch(turn -> turn.flow().equals("second"));
    addZones("third", 1);
    assertThat(takeTurns()).hasSize(1);
  }

  @Test
  void switchesAScannedZoneBesideTheOtherScansOfItsAccount() {
    addZones("first", 80);
    StagerQueue.Turn scanned = takeTurns().getFirst();
    scanned.work().recordSuccess();
    queue.endTurn(scanned);
    assertThat(takeTurns()).hasSize(1);
    queue.add(scanned.work());
    assertThat(requireNonNull(queue.pollTurn()).work()).isSameAs(scanned.work());
  }

  @Test
  void readsAnotherAccountsPageAheadOfQueuedOnes() {
    List<Runnable> calls = new ArrayList<>();
    List<String> pages = new ArrayList<>();
    FairExecutor executor = new FairExecutor(calls::add);
    for (int i = 0; i < 72; i++) {
      executor.forAccount("giants").execute(() -> pages.add("giants"));
    }
    executor.forAccount("small").execute(() -> pages.add("small"));
    calls.forEach(Runnable::run);
    assertThat(pages).hasSize(73).startsWith("giants", "small");
  }

  private List<StagerQueue.Turn> takeTurns() {
    return Stream.generate(queue::pollTurn).takeWhile(Objects::nonNull).toList();
  }

  private void addZones(String account, int zoneCount) {
    for (int i = 0; i < zoneCount; i++) {
      ZoneWork work = new ZoneWork(DnsName.parse("z" + nextZoneId + ".test"), nextZoneId++);
      work.account = account;
      queue.add(work);
    }
  }
}
