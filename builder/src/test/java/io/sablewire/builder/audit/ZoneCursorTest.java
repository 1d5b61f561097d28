package io.sablewire.builder.audit;

import static io.sablewire.builder.audit.FirstBuilder.PAGE_DOMAINS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.model.DnsName;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class ZoneCursorTest {
  private final NavigableMap<Long, DnsName> zones = new TreeMap<>();
  private final ZoneCursor cursor = new ZoneCursor(0, id -> zones.tailMap(id, false));

  @Test
  void leavesAnIncompletePageForTheNextRun() {
    addZones(2 * PAGE_DOMAINS + 5, 1);
    assertThat(cursor.takePage()).hasSize(PAGE_DOMAINS).startsWith(zones.get(1L));
    assertThat(cursor.takePage()).hasSize(PAGE_DOMAINS);
    assertThat(cursor.takePage()).isEmpty();
    assertThat(cursor.hasReachedEnd()).isTrue();
    assertThat(cursor.getLastZoneId()).isEqualTo(2L * PAGE_DOMAINS);
  }

  @Test
  void listsTheDomainOfSeveralZonesOnce() {
    addZones(PAGE_DOMAINS, 2);
    assertThat(cursor.takePage()).doesNotHaveDuplicates().hasSize(PAGE_DOMAINS / 2);
  }

  @Test
  void stoppedCursorHasNotReachedTheEnd() {
    addZones(2 * PAGE_DOMAINS, 1);
    assertThat(cursor.takePage()).isNotEmpty();
    cursor.stop();
    assertThat(cursor.takePage()).isEmpty();
    assertThat(cursor.hasReachedEnd()).isFalse();
  }

  private void addZones(int zoneCount, int zonesPerDomain) {
    for (long index = 0; index < zoneCount; index++) {
      zones.put(index + 1, DnsName.parse("z" + index / zonesPerDomain + ".test"));
    }
  }
}
